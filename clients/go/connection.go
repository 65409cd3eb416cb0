package lantern

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/gorilla/websocket"
)

const (
	// A socket that has worked for this long is forgiven the failures before it.
	stableAfter       = 10 * time.Second
	closeUnauthorized = 4401
)

// A connection keeps a socket open to some replica, for as long as it has streams.
type connection struct {
	shared *subscriber
	urls   []string
	stop   context.CancelFunc

	// Only its own goroutine uses these.
	failures, timeouts, refusals int
	explained                    map[string]bool // The addresses reported in this outage.
	isPlain                      bool            // The last socket that opened was compressed, and broke.

	mu      sync.Mutex // Also guards the streams and the session.
	streams map[string]*stream
	session *session
}

func (c *connection) tryAdd(s *stream) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.streams) == topicsPerConnection || c.streams[s.request.Topic] != nil {
		return false
	}
	c.streams[s.request.Topic] = s
	if c.session != nil {
		c.session.ask(s)
	}
	return true
}

func (c *connection) remove(s *stream) (left int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.streams, s.request.Topic)
	s.end(ErrClosed)
	if c.session != nil {
		c.session.leave(s)
	}
	return len(c.streams)
}

// take waits for a stream's frames, and returns all that are queued. It reuses the spent slice.
func (c *connection) take(ctx context.Context, s *stream, spent []Frame) ([]Frame, error) {
	clear(spent)
	c.mu.Lock()
	for len(s.frames) == 0 && s.err == nil {
		c.mu.Unlock()
		select {
		case <-s.changed:
		case <-ctx.Done():
		case <-c.shared.ctx.Done():
		}
		if err := c.shared.ended(ctx); err != nil {
			return nil, err
		}
		c.mu.Lock()
	}
	defer c.mu.Unlock()
	if len(s.frames) == 0 {
		return nil, s.err
	}
	frames := s.frames
	s.frames, s.bytes = spent[:0], 0
	if c.session != nil {
		c.session.emptied(s)
	}
	return frames, nil
}

func (c *connection) run(ctx context.Context) {
	c.explained = map[string]bool{}
	for addresses := newRotation(c.urls); ctx.Err() == nil; c.failures++ {
		url := addresses.current()
		if err := c.serve(ctx, url); ctx.Err() == nil {
			c.report(url, err)
		}
		addresses.failed(url)
		sleep(ctx, redialWait(c.failures, len(addresses)))
	}
}

func (c *connection) report(url string, err error) {
	if !errors.As(err, new(*Error)) {
		// One failure is routine. From the second in a row, each address's is told once.
		if c.failures > 0 && !c.explained[url] {
			c.explained[url] = true
			c.shared.onError(wrap(ErrUnreachable, "cannot connect to "+url, err))
		}
		return
	}
	c.shared.onError(err)
	// Waiting cannot mend a fixed token that every address refuses.
	if c.refusals >= len(c.urls) && !c.shared.tokens.renewable() {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, s := range c.streams {
			s.end(err)
		}
	}
}

// serve returns why a socket to this address can no longer be used.
func (c *connection) serve(ctx context.Context, url string) error {
	token, failure := c.shared.tokens.get(ctx)
	if failure != nil {
		return failure
	}
	target := fmt.Sprintf("ws%s/v1/ws?heartbeat=%d&movable=1", strings.TrimPrefix(url, "http"), heartbeatSeconds)
	dialer := c.shared.dialer
	dialer.EnableCompression = !c.isPlain
	socket, response, err := dialer.DialContext(ctx, target, nil)
	if errors.Is(err, websocket.ErrBadHandshake) {
		return fmt.Errorf("a WebSocket was refused with %s", response.Status)
	} else if err != nil {
		return err
	}
	socket.EnableWriteCompression(false) // Requests are too short to gain.
	// A slow link looks like a dead replica, so repeated timeouts double the time allowed.
	s, openedAt := newSession(c, socket, token, silenceLimit<<min(max(0, c.timeouts-1), 4)), time.Now()
	err = s.run(ctx)
	if s.isAccepted {
		c.refusals = 0
	}
	isStable := time.Since(openedAt) >= stableAfter
	c.isPlain = !c.isPlain && isBreak(err, isStable)
	if isStable {
		c.failures = 0
		clear(c.explained)
	}
	if errors.Is(err, errSilent) {
		c.timeouts++
	} else if isStable {
		c.timeouts = 0
	}
	if refusal := tokenRefusal(err, token.text != ""); refusal != nil {
		c.shared.tokens.refused(*s.token.Load())
		c.refusals++
		return refusal
	}
	return err
}

// isBreak says whether a socket ended in a protocol error, or soon and with no reason from a replica.
func isBreak(err error, wasStable bool) bool {
	switch {
	case errors.Is(err, errSilent), websocket.IsCloseError(err, websocket.CloseMessageTooBig,
		websocket.CloseServiceRestart, websocket.CloseTryAgainLater, closeUnauthorized):
		return false
	case errors.As(err, new(net.Error)),
		websocket.IsUnexpectedCloseError(err, websocket.CloseProtocolError, websocket.CloseInvalidFramePayloadData):
		return !wasStable
	}
	return true
}

func tokenRefusal(err error, wasSent bool) error {
	var closed *websocket.CloseError
	switch {
	case !errors.As(err, &closed):
	case wasSent && strings.HasPrefix(closed.Text, "no token was sent"):
		// That is no verdict on the token, which a stalled socket has yet to deliver.
	case closed.Code == closeUnauthorized:
		return errorf(ErrUnauthorized, "%s", cmp.Or(closed.Text, "the token was refused"))
	case closed.Code == websocket.CloseMessageTooBig:
		return errorf(ErrUnauthorized, `the token is over 32 KiB; grant patterns, such as "lisbon/acme/*", not lists`)
	}
	return nil
}
