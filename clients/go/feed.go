package lantern

import (
	"bytes"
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
		r := feedReader{client: c, feed: feed, yield: yield}
		for _, option := range options {
			option(&r.options)
		}
		if frame, err := r.run(ctx, cursor); err != errLeft {
			yield(frame, err)
		}
	}
}

var (
	errLeft = errors.New("the loop was left")
	errGap  = errors.New("a part was reset")
)

// A feedReader reads a feed's parts as one. With no cursor, and after a gap, it first asks each part
// where it stands. So a cursor is always whole, and a gap is told once.
type feedReader struct {
	client  *Client
	feed    string
	options stream
	yield   func(Frame, error) bool
	cursors []string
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
		if _, err := r.findPlace(ctx); err != nil {
			return Frame{}, err
		}
	case len(r.cursors) != feedParts || slices.Contains(r.cursors, FromNow):
		return Frame{}, errorf(ErrBadCursor, "a feed's cursor is eight, with commas between")
	}
	if start := r.options.onStart; start != nil {
		start(strings.Join(r.cursors, ","))
	}
	for {
		if frame, err := r.read(ctx); err != errGap {
			return frame, err
		}
		gap, err := r.findPlace(ctx)
		if err == nil && gap.Kind == KindReset {
			err = r.give(gap)
		}
		if err != nil {
			return gap, err
		}
	}
}

// findPlace returns a reset if any part's cursor has had to move.
func (r *feedReader) findPlace(ctx context.Context) (gap Frame, _ error) {
	frames, stop := r.open(ctx)
	defer stop()
	for found := map[int]bool{}; len(found) < feedParts; {
		next := <-frames
		if next.err != nil {
			return Frame{}, next.err
		}
		if !found[next.part] {
			found[next.part], r.cursors[next.part] = true, next.frame.Cursor
			if next.frame.Kind == KindReset {
				gap = next.frame
			}
		}
	}
	gap.Topic, gap.Seq, gap.Cursor = r.feed, 0, strings.Join(r.cursors, ",")
	return gap, nil
}

// read always ends with an error. The frame is the one that goes with it.
func (r *feedReader) read(ctx context.Context) (Frame, error) {
	frames, stop := r.open(ctx)
	defer stop()
	for {
		next := <-frames
		if next.err == nil {
			next.err = r.client.subscriber.ended(ctx)
		}
		switch {
		case next.err != nil:
			return Frame{}, next.err
		case next.frame.Kind == KindReset:
			return Frame{}, errGap
		case next.frame.Kind == KindEvent:
			r.cursors[next.part] = next.frame.Cursor
			frame, err := unwrap(next.frame.Data, strings.Join(r.cursors, ","))
			if err == nil {
				err = r.give(frame)
			}
			if err != nil {
				return frame, err
			}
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

// open subscribes to every part. Each one's first frame is its start or a reset.
func (r *feedReader) open(ctx context.Context) (_ <-chan partFrame, stop func()) {
	frames, stopped := make(chan partFrame, 64), make(chan struct{})
	ctx, cancel := context.WithCancel(ctx)
	var parts sync.WaitGroup
	for part, cursor := range r.cursors {
		s := newStream(request{Type: "subscribe", Topic: r.feed + "/" + strconv.Itoa(part), Cursor: cursor}, &eventChecker{})
		s.yieldsResets, s.yieldsStarts = true, true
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
	return frames, func() { close(stopped); cancel(); parts.Wait() }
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
