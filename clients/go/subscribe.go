package lantern

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"
)

// Two cursors that name no event.
const (
	FromNow       = ""  // Start with the next event.
	FromBeginning = "0" // Start with the first event.
)

// A Kind says what a [Frame] is.
type Kind string

const (
	// KindEvent carries data.
	KindEvent Kind = "event"
	// KindReset says to reload the topic's state. Later events follow as usual.
	// Only a subscription [WithResets] gets it.
	KindReset Kind = "reset"
	// KindNoValue says that a watch has no current value, so stop using the last one.
	KindNoValue Kind = "no_value"

	kindStart Kind = "start" // It is for OnStart and feeds, and no application gets it.
)

// A Frame is what a subscription or a watch yields. The application may keep it.
type Frame struct {
	Kind  Kind
	Topic string
	Seq   int64
	// Cursor resumes after this frame, on any replica of any region.
	Cursor string
	// Data is the event's JSON, exactly as it was published.
	Data json.RawMessage
	// Time is when the event was stored. Only a feed's frames have it.
	Time time.Time
	// Reason is "expired" or "requested", or a reset's "unknown_cursor", or a watch's "unused".
	Reason string
	// Wait is how long to wait before reloading, if a reset topic has many viewers.
	Wait time.Duration
}

// A Status says how far the replica is behind a home.
type Status struct {
	Home  string
	State string        // "live", "lagging" or "cut_off". Losing the connection makes it "cut_off".
	Lag   time.Duration // Zero if it is not known.
}

// A SubscribeOption changes how a subscription starts, or what it yields.
type SubscribeOption func(*stream)

// WithLast starts up to n events back, if the cursor is [FromNow]. The most is 1,000.
func WithLast(n int) SubscribeOption { return func(s *stream) { s.request.Last = n } }

// WithResets yields each reset as a frame, and goes on.
func WithResets() SubscribeOption { return func(s *stream) { s.yieldsResets = true } }

// OnStart calls start once the subscription has its place, before the first frame and on the loop's
// goroutine. Load your state or publish there: the loop gets every event after the cursor.
func OnStart(start func(cursor string)) SubscribeOption { return func(s *stream) { s.onStart = start } }

// Subscribe yields a topic's events after the cursor, once each and in order, across reconnects.
// Each loop over the result is a subscription of its own, which ends when the loop is left.
//
// The loop never ends by itself without an error: a refusal, the context's error or [ErrClosed].
// A reset is an error too, unless you pass [WithResets]. It is [ErrReset], and the frame beside it
// has the cursor to go on from, once you have reloaded your state.
func (c *Client) Subscribe(ctx context.Context, topic, cursor string, options ...SubscribeOption) iter.Seq2[Frame, error] {
	return func(yield func(Frame, error) bool) {
		s := newStream(request{Type: "subscribe", Topic: topic, Cursor: cursor}, &eventChecker{})
		for _, option := range options {
			option(s)
		}
		c.read(ctx, s, yield)
	}
}

// Watch yields a topic's newest event, and then newer ones. It skips any that are out of date.
// The least time between values, every, is 0, 250 ms, 1 s or 5 s.
// The loop ends as that of [Client.Subscribe] does.
func (c *Client) Watch(ctx context.Context, topic string, every time.Duration) iter.Seq2[Frame, error] {
	return func(yield func(Frame, error) bool) {
		if !slices.Contains([]time.Duration{0, 250 * time.Millisecond, time.Second, 5 * time.Second}, every) {
			yield(Frame{}, errors.New("lantern: every is 0, 250*time.Millisecond, time.Second or 5*time.Second"))
			return
		}
		c.read(ctx, newStream(request{Type: "watch", Topic: topic, EveryMs: every.Milliseconds()}, &valueChecker{}), yield)
	}
}

func (c *Client) read(ctx context.Context, s *stream, yield func(Frame, error) bool) {
	if frame, err := c.yieldFrames(ctx, s, yield); err != nil {
		yield(frame, err)
	}
}

// yieldFrames returns no error only if the loop was left.
func (c *Client) yieldFrames(ctx context.Context, s *stream, yield func(Frame, error) bool) (Frame, error) {
	if err := s.request.check(); err != nil {
		return Frame{}, err
	}
	conn, err := c.subscriber.attach(s)
	if err != nil {
		return Frame{}, err
	}
	defer c.subscriber.detach(conn, s)
	var frames []Frame
	for {
		if frames, err = conn.take(ctx, s, frames); err != nil {
			return Frame{}, err
		}
		for _, frame := range frames {
			if err := c.subscriber.ended(ctx); err != nil {
				return Frame{}, err
			}
			if frame.Kind == KindReset && !s.yieldsResets {
				return frame, resetError(frame)
			}
			if start := s.onStart; start != nil {
				s.onStart = nil
				start(frame.Cursor)
			}
			if (frame.Kind != kindStart || s.feed != nil) && !yield(frame, nil) {
				return Frame{}, nil
			}
		}
	}
}

func resetError(reset Frame) error {
	return errorf(ErrReset, "%s: events were missed (%s); reload your state and subscribe"+
		" from %s, or pass WithResets", reset.Topic, reset.Reason, reset.Cursor)
}

var cursorPattern = regexp.MustCompile(`^(|0|\w{1,64}-(0|[1-9]\d{0,18}))$`)

// The replica judges these too, but could not name the topic in its answer.
func (r request) check() error {
	switch {
	case r.Topic == "" || len(r.Topic) > 255 || !utf8.ValidString(r.Topic):
		return errorf(ErrBadTopic, "a topic is valid UTF-8, of 1 to 255 bytes")
	case !cursorPattern.MatchString(r.Cursor):
		return errorf(ErrBadCursor, `%.100q is not "0" or a cursor like "k3x9-42"`, r.Cursor)
	case r.Last < 0 || r.Last > 1_000:
		return errors.New("lantern: WithLast takes up to 1,000 events")
	}
	return nil
}
