package lantern

import (
	"context"
	"time"
)

// A Receipt proves that an event is on the disks of a majority of its home.
type Receipt struct {
	Topic  string
	Seq    int64
	Cursor string
	// Duplicate says that its key was already stored, by an earlier publish or an earlier attempt.
	Duplicate bool
}

// A PublishOption changes how one event is stored.
type PublishOption func(*publishOptions)

type publishOptions struct {
	key, writer string
	seq         int64
	hasSeq      bool
	keep        time.Duration
}

// WithKey makes a repeat harmless for 5 minutes, even from another process.
// By default a key is drawn for each event.
func WithKey(key string) PublishOption { return func(o *publishOptions) { o.key = key } }

// WithSeq stores the event only as this number. Otherwise it fails with [ErrWrongSeq].
func WithSeq(seq int64) PublishOption {
	return func(o *publishOptions) { o.seq, o.hasSeq = seq, true }
}

// WithWriter makes this writer the topic's owner, so that others' events get [ErrForbidden].
func WithWriter(name string) PublishOption { return func(o *publishOptions) { o.writer = name } }

// WithKeep gives watchers the event for so long: at most 30 days, and 4 KiB of data.
func WithKeep(d time.Duration) PublishOption { return func(o *publishOptions) { o.keep = d } }

// Publish returns once the event is durable. The data is whatever [encoding/json.Marshal] takes.
// An [encoding/json.RawMessage] is sent digit for digit.
//
// After an error the event is not stored, unless the error is [ErrOutcomeUnknown]. A context that
// ends during the call does not withdraw the event, and so gives that error.
func (c *Client) Publish(ctx context.Context, topic string, data any, options ...PublishOption) (Receipt, error) {
	if err := ctx.Err(); err != nil {
		return Receipt{}, err
	}
	return c.Submit(topic, data, options...).Wait(ctx)
}

// Submit is [Client.Publish] without the wait. Events that are submitted together share a request,
// and each topic keeps the order of the calls. The data is copied before Submit returns.
func (c *Client) Submit(topic string, data any, options ...PublishOption) *Result {
	result := &Result{done: make(chan struct{})}
	d, err := newDraft(topic, data, options, result)
	if err == nil {
		err = c.publisher.add(d)
	}
	if err != nil {
		result.settle(Receipt{}, err)
	}
	return result
}

// Reset tells a topic's viewers to reload. It takes the next number, or any higher [WithSeq].
func (c *Client) Reset(ctx context.Context, topic string, options ...PublishOption) (Receipt, error) {
	return c.Publish(ctx, topic, resetData{}, options...)
}

// A Result is the outcome of [Client.Submit], which may not be known yet.
type Result struct {
	done    chan struct{}
	receipt Receipt
	err     error
}

// Done is closed once the event is acknowledged or has failed.
func (r *Result) Done() <-chan struct{} { return r.done }

// Wait returns as [Client.Publish] does. It may be called again, and from any goroutine.
func (r *Result) Wait(ctx context.Context) (Receipt, error) {
	select {
	case <-r.done:
	case <-ctx.Done():
	}
	select {
	case <-r.done:
		return r.receipt, r.err
	default:
		return Receipt{}, wrap(ErrOutcomeUnknown, "the event is still on its way", ctx.Err())
	}
}

func (r *Result) settle(receipt Receipt, err error) {
	r.receipt, r.err = receipt, err
	close(r.done)
}
