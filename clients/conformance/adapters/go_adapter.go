// Drives the Go library by the protocol in ../README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"os"
	"time"

	"lantern.example/lantern"
)

type command struct {
	Do                                    string
	ID, Client, Of, Last                  int
	Addresses, Subscribe, Publish         []string
	Homes                                 map[string][]string
	Topic, Cursor, Key, Writer, Keep, Sub string
	Token, Secret, JTI                    string
	JSON                                  *string
	Seq                                   *int64
	Before                                *float64

	TokenFile       string        `json:"token_file"`
	MaxPendingBytes int           `json:"max_pending_bytes"`
	TimeoutMs       time.Duration `json:"timeout_ms"`
	StallMs         time.Duration `json:"stall_ms"`
	EveryMs         time.Duration `json:"every_ms"`
	IgnoreResets    bool          `json:"ignore_resets"`
	OmitJSON        bool          `json:"omit_json"`
}

type fields map[string]any

var (
	clients = map[int]*lantern.Client{}
	closers = map[int]func(){}
)

func main() {
	for input := json.NewDecoder(os.Stdin); ; {
		var c command
		if input.Decode(&c) != nil {
			return
		}
		c.obey(clients[c.Client])
	}
}

func (c command) obey(client *lantern.Client) {
	ctx, cancel := context.WithCancel(context.Background())
	closers[c.ID] = cancel
	switch c.Do {
	case "open":
		c.open()
	case "publish":
		c.publish(ctx, client)
	case "subscribe":
		options := []lantern.SubscribeOption{lantern.WithLast(c.Last)}
		if !c.IgnoreResets {
			options = append(options, lantern.WithResets())
		}
		c.loop(client.Subscribe(ctx, c.Topic, c.Cursor, options...), cancel)
	case "feed":
		started := lantern.OnStart(func(cursor string) {
			if c.Cursor == "" {
				c.report("start", fields{"cursor": cursor})
			}
		})
		c.loop(client.Feed(ctx, c.Topic, c.Cursor, lantern.WithResets(), started), cancel)
	case "watch":
		c.loop(client.Watch(ctx, c.Topic, c.EveryMs*time.Millisecond), cancel)
	case "revoke":
		whom := lantern.Revocation{Subject: c.Sub, ID: c.JTI}
		if c.Before != nil {
			whom.Before = time.UnixMilli(int64(*c.Before * 1000))
		}
		go func() { c.reportOutcome("done", fields{}, client.Revoke(ctx, whom)) }()
	case "sign":
		grants := lantern.Grants{Subscribe: c.Subscribe, Publish: c.Publish}
		token, err := lantern.MakeToken([]byte(c.Secret), lantern.Claims{Subject: c.Sub, Grants: grants})
		c.reportOutcome("token", fields{"token": token}, err)
	case "close":
		if end := closers[c.Of]; end != nil {
			end()
		}
		c.report("closed", fields{})
	}
}

func (c command) open() {
	config := lantern.Config{
		Addresses:       c.Addresses,
		Homes:           c.Homes,
		Token:           c.Token,
		PublishTimeout:  c.TimeoutMs * time.Millisecond,
		MaxPendingBytes: c.MaxPendingBytes,
		OnError:         func(err error) { c.reportError("trouble", err) },
	}
	if c.TokenFile != "" {
		config.TokenFunc = func(context.Context) (string, error) {
			token, err := os.ReadFile(c.TokenFile)
			return string(token), err
		}
	}
	client, err := lantern.NewClient(config)
	if err != nil {
		c.reportError("error", err)
		return
	}
	clients[c.ID], closers[c.ID] = client, func() { go client.Close() }
}

func (c command) publish(ctx context.Context, client *lantern.Client) {
	keep, _ := time.ParseDuration(c.Keep)
	options := []lantern.PublishOption{lantern.WithKey(c.Key), lantern.WithWriter(c.Writer), lantern.WithKeep(keep)}
	if c.Seq != nil {
		options = append(options, lantern.WithSeq(*c.Seq))
	}
	report := func(r lantern.Receipt, err error) {
		c.reportOutcome("receipt", fields{"seq": r.Seq, "cursor": r.Cursor, "duplicate": r.Duplicate}, err)
	}
	if c.JSON == nil {
		go func() { report(client.Reset(ctx, c.Topic, options...)) }()
		return
	}
	result := client.Submit(c.Topic, json.RawMessage(*c.JSON), options...)
	go func() { report(result.Wait(ctx)) }()
}

func (c command) loop(frames iter.Seq2[lantern.Frame, error], cancel func()) {
	ended := make(chan struct{})
	closers[c.ID] = func() { cancel(); <-ended }
	go func() { frames(c.reportFrame); close(ended) }()
}

func (c command) reportFrame(frame lantern.Frame, err error) bool {
	if errors.Is(err, context.Canceled) || errors.Is(err, lantern.ErrClosed) {
		return false
	}
	if frame.Seq == 1 {
		time.Sleep(c.StallMs * time.Millisecond)
	}
	kind := string(frame.Kind)
	if frame.Kind == lantern.KindEvent && c.Do == "watch" {
		kind = "value"
	}
	all := fields{"topic": frame.Topic, "seq": frame.Seq, "cursor": frame.Cursor, "reason": frame.Reason}
	if !frame.Time.IsZero() {
		all["time"] = frame.Time
	}
	if !c.OmitJSON {
		all["json"] = string(frame.Data)
	}
	c.reportOutcome(kind, all, err)
	return true
}

func (c command) reportOutcome(kind string, all fields, err error) {
	if err != nil {
		c.reportError("error", err)
	} else {
		c.report(kind, all)
	}
}

func (c command) reportError(kind string, err error) {
	e := &lantern.Error{Code: "invalid"}
	errors.As(err, &e)
	c.report(kind, fields{"code": e.Code, "message": err.Error(), "head": e.Head, "regions": e.Regions, "limit": e.Limit})
}

func (c command) report(kind string, all fields) {
	all["id"], all["type"] = c.ID, kind
	json.NewEncoder(os.Stdout).Encode(all) // It writes once, and a file takes one write at a time.
}
