package lantern

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const feedParts = 8

var feedPattern = regexp.MustCompile(`^[^/*]+(/[^/*]+)?/\*$`)

// Feed yields every event of a project or a home, such as "lisbon/acme/*", once each and in its
// topic's order. A frame's Topic and Seq are the event's own, and its Cursor is the feed's.
// The cursor is [FromNow] or a feed's. It takes [WithResets] and [OnStart].
//
// A reset's Topic says what to reload: one topic, or the feed itself if its events were missed.
// The loop ends as that of [Client.Subscribe] does, or with [ErrNoFeed].
func (c *Client) Feed(ctx context.Context, feed, cursor string, options ...SubscribeOption) iter.Seq2[Frame, error] {
	return func(yield func(Frame, error) bool) {
		r := feedReader{client: c, feed: feed, yield: yield, stop: func() {}}
		for _, option := range options {
			option(&r.options)
		}
		if frame, err := r.run(ctx, cursor); err != errLeft {
			yield(frame, err)
		}
	}
}

var errLeft = errors.New("the loop was left")

// A feedReader reads a feed's parts as one. With no cursor, and after a gap, it reads each from its
// head, and yields nothing until all have answered. So a cursor is always whole, and a gap is told once.
type feedReader struct {
	client  *Client
	feed    string
	options stream
	yield   func(Frame, error) bool
	cursors []string
	frames  <-chan partFrame
	stop    func() // Ends the parts that are open.
}

// A partFrame is a part's next frame, or its end.
type partFrame struct {
	part  int
	frame Frame
	err   error
}

func (r *feedReader) run(ctx context.Context, cursor string) (Frame, error) {
	r.cursors = strings.Split(cursor, ",")
	switch {
	case !feedPattern.MatchString(r.feed):
		return Frame{}, errorf(ErrBadTopic, "a feed is HOME/* or HOME/PROJECT/*")
	case r.options.request.Last != 0:
		return Frame{}, errors.New("lantern: a feed does not take WithLast")
	case cursor == FromNow:
		r.cursors = make([]string, feedParts)
	case len(r.cursors) != feedParts || slices.Contains(r.cursors, FromNow):
		return Frame{}, errorf(ErrBadCursor, "a feed's cursor is eight, with commas between")
	}
	defer func() { r.stop() }()
	if cursor != FromNow {
		r.open(ctx, r.cursors)
	} else if err := r.findPlace(ctx); err != nil {
		return Frame{}, err
	}
	if start := r.options.onStart; start != nil {
		start(strings.Join(r.cursors, ","))
	}
	for {
		frame, err := r.next(ctx)
		if err == nil {
			err = r.give(frame)
		}
		if err != nil {
			return frame, err
		}
	}
}

// findPlace moves the cursors to the parts' heads, and leaves the parts open there.
func (r *feedReader) findPlace(ctx context.Context) error {
	heads := make([]string, feedParts)
	for r.open(ctx, heads); slices.Contains(heads, FromNow); {
		next := <-r.frames
		if next.err != nil {
			return next.err
		}
		heads[next.part] = next.frame.Cursor
	}
	for part, head := range heads {
		r.cursors[part] = later(head, r.cursors[part])
	}
	if !slices.Equal(r.cursors, heads) {
		r.open(ctx, r.cursors)
	}
	return nil
}

// A replica that is behind must not lead a part back over events that have been delivered.
func later(found, held string) string {
	epoch, seq, _ := strings.Cut(found, "-")
	heldEpoch, heldSeq, _ := strings.Cut(held, "-")
	if heldEpoch == epoch && cmp.Or(len(heldSeq)-len(seq), strings.Compare(heldSeq, seq)) > 0 {
		return held
	}
	return found
}

// next waits for an event, a topic's reset or the feed's.
func (r *feedReader) next(ctx context.Context) (Frame, error) {
	for {
		next := <-r.frames
		if err := cmp.Or(next.err, r.client.subscriber.ended(ctx)); err != nil {
			return Frame{}, err
		}
		switch frame := next.frame; frame.Kind {
		case KindEvent:
			r.cursors[next.part] = frame.Cursor
			return unwrap(frame.Data, strings.Join(r.cursors, ","))
		case KindReset:
			if frame.Reason == "unknown_cursor" {
				clear(r.cursors)
			}
			if err := r.findPlace(ctx); err != nil {
				return Frame{}, err
			}
			frame.Topic, frame.Seq, frame.Cursor = r.feed, 0, strings.Join(r.cursors, ",")
			return frame, nil
		}
	}
}

func (r *feedReader) give(frame Frame) error {
	if frame.Kind == KindReset && !r.options.yieldsResets {
		return resetError(frame)
	}
	if !r.yield(frame, nil) {
		return errLeft
	}
	return nil
}

// open subscribes to every part anew. Each one's first frame is its start or a reset.
func (r *feedReader) open(ctx context.Context, cursors []string) {
	r.stop()
	frames, stopped := make(chan partFrame, 64), make(chan struct{})
	ctx, cancel := context.WithCancel(ctx)
	var parts sync.WaitGroup
	for part, cursor := range cursors {
		s := newStream(request{Type: "subscribe", Topic: r.feed + "/" + strconv.Itoa(part), Cursor: cursor}, &eventChecker{})
		s.yieldsResets, s.feed = true, r
		parts.Add(1)
		go func() {
			defer parts.Done()
			r.client.read(ctx, s, func(frame Frame, err error) bool {
				select {
				case frames <- partFrame{part, frame, err}:
					return true
				case <-stopped:
					return false
				}
			})
		}()
	}
	r.frames, r.stop = frames, func() { close(stopped); cancel(); parts.Wait() }
}

func unwrap(shown json.RawMessage, cursor string) (Frame, error) {
	// No string can hold that text, and the data is the last member.
	opening, data, isEvent := bytes.Cut(bytes.TrimSuffix(shown, []byte("}")), []byte(`,"data":`))
	var own struct {
		Topic string
		Seq   int64
		Time  time.Time
	}
	if err := json.Unmarshal(append(slices.Clip(opening), '}'), &own); err != nil {
		return Frame{}, wrap(ErrProtocol, "a feed's event cannot be read", err)
	}
	frame := Frame{Kind: KindEvent, Topic: own.Topic, Seq: own.Seq, Cursor: cursor, Time: own.Time, Data: data}
	if !isEvent {
		frame.Kind, frame.Reason = KindReset, "requested"
	}
	return frame, nil
}
