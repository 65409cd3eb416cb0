package lantern

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// A queue has one topic's unacknowledged events, oldest first.
type queue struct {
	topic   string
	waiting []*draft
	// The largest request that it may join. Halving that finds the one event behind a refusal.
	maxEvents   int
	failures    int
	lastFailure *Error
}

// A batch is a request: from each of some topics, its oldest events.
type batch struct {
	queues []*queue
	counts []int // How many of the drafts each queue gave.
	drafts []*draft
}

// A hold has topics that must wait, and how many events their retry takes from the budget.
type hold struct {
	queues []*queue
	cost   int
	wait   time.Duration
}

// A backlog decides which of one home's events are sent, retried and given up. It has no I/O.
//
// Order rests on one rule: a topic is in at most one request at a time, and that request holds its
// oldest events. One that went unanswered is harmless once its events are stored, and is waited out
// if they are given up.
type backlog struct {
	settled func(*draft, Receipt, error)
	later   func(time.Duration, func())
	budget  retryBudget
	queues  map[string]*queue
	ready   []*queue // Neither in a request nor waiting to retry one, in the order of their turns.
}

func (b *backlog) add(d *draft) {
	q := b.queues[d.topic]
	if q == nil {
		q = &queue{topic: d.topic, maxEvents: requestMaxEvents}
		b.queues[d.topic] = q
		b.ready = append(b.ready, q)
	}
	q.waiting = append(q.waiting, d)
}

// take returns the next request, which is empty if no topic is ready.
func (b *backlog) take(now time.Time, maxEvents, roomBytes int) (next batch) {
	for ; len(b.ready) > 0; b.ready = b.ready[1:] {
		q := b.ready[0]
		if b.expire(q, now, 0) {
			continue
		}
		maxEvents = min(maxEvents, q.maxEvents)
		count := 0
		for _, d := range q.waiting {
			size := len(d.content) + 1
			if len(next.drafts) > 0 && (len(next.drafts) >= maxEvents || size > roomBytes) {
				break
			}
			roomBytes -= size
			next.drafts = append(next.drafts, d)
			count++
		}
		if count == 0 {
			break
		}
		clear(q.waiting[:count])
		q.waiting = q.waiting[count:]
		next.queues, next.counts = append(next.queues, q), append(next.counts, count)
	}
	return next
}

// settle settles what the reply decides, and puts the rest back. Topics not held are released.
func (b *backlog) settle(sent batch, r reply, now time.Time) hold {
	var held hold
	first, failures, isOverloaded := 0, 0, false
	for i, q := range sent.queues {
		failure, suspects := b.settleTopic(q, sent.drafts[first:first+sent.counts[i]], r, first)
		first += sent.counts[i]
		switch {
		case failure == nil:
			q.lastFailure, q.failures, q.maxEvents = nil, 0, requestMaxEvents
			b.release(q)
		case failure.Code.isPassing():
			held.queues = append(held.queues, q)
			if failure.Code.isStrain() {
				held.cost += suspects
			}
			isOverloaded = isOverloaded || failure.Code == ErrOverloaded
			failures = max(failures, q.failures)
			q.lastFailure = failure
			q.failures++
		default:
			if r.whole != nil {
				suspects = len(sent.drafts)
			}
			q.lastFailure, q.failures, q.maxEvents = nil, 0, (suspects+1)/2
			if suspects == 1 || failure.Code.isOfAddress() {
				b.giveUp(q, failure, now)
			} else {
				b.release(q)
			}
		}
	}
	// A crowd that was refused together must not return together after Retry-After.
	if isOverloaded {
		held.wait = cmp.Or(r.retryAfter, time.Second) + backoff(failures, 500*time.Millisecond, 4*time.Second)
	} else {
		held.wait = r.retryAfter + backoff(failures, 50*time.Millisecond, 2*time.Second)
	}
	return b.withoutExpired(held, now)
}

// resume releases topics whose wait is over, if the budget allows. It returns those that wait on.
func (b *backlog) resume(held hold, now time.Time) hold {
	if !b.budget.tryTake(held.cost, now) {
		held.wait = 125*time.Millisecond + rand.N(250*time.Millisecond)
		return b.withoutExpired(held, now)
	}
	for _, q := range held.queues {
		b.release(q)
	}
	return hold{}
}

// settleTopic returns why some of a topic's events were not stored, and how many.
func (b *backlog) settleTopic(q *queue, drafts []*draft, r reply, first int) (failure *Error, _ int) {
	var unsettled []*draft
	for i, d := range drafts {
		own := r.failureOf(first + i)
		if own == nil {
			b.settled(d, r.each[first+i].Receipt, nil)
			continue
		}
		unsettled = append(unsettled, d)
		if failure == nil || own.Code.isPassing() {
			failure = own
		}
	}
	b.budget.stored(len(drafts)-len(unsettled), q.failures > 0)
	q.waiting = slices.Insert(q.waiting, 0, unsettled...)
	return failure, len(unsettled)
}

func (b *backlog) withoutExpired(held hold, now time.Time) hold {
	held.queues = slices.DeleteFunc(held.queues, func(q *queue) bool { return b.expire(q, now, held.wait) })
	return held
}

func (b *backlog) release(q *queue) {
	if len(q.waiting) > 0 {
		b.ready = append(b.ready, q)
	} else {
		delete(b.queues, q.topic)
	}
}

// No attempt starts after the deadline, when the home might have forgotten the key.
func (b *backlog) expire(q *queue, now time.Time, wait time.Duration) bool {
	isLate := q.waiting[0].timeLeft(now) <= wait
	if isLate {
		b.giveUp(q, cmp.Or(q.lastFailure, errNoTurn), now)
	}
	return isLate
}

func (b *backlog) giveUp(q *queue, failure *Error, now time.Time) {
	// Keys are looked up first, so a used number is another event's, and no attempt can get it.
	// Once its key may have expired, though, the event that has used the number may be itself.
	first := q.waiting[0]
	if failure.Code == ErrWrongSeq && failure.Head >= first.seq && first.timeLeft(now) > 0 {
		first.inDoubt = false
	}
	var wait time.Duration
	for _, d := range q.waiting {
		if !d.hasOnePlace { // Nothing need wait for an event that can land only in its own place.
			wait = max(wait, d.landsBy.Sub(now))
		}
	}
	if wait > 0 {
		b.later(wait, func() { b.fail(q, failure) })
	} else {
		b.fail(q, failure)
	}
}

// The events behind a failed one fail too, or they would be stored after a hole.
func (b *backlog) fail(q *queue, failure *Error) {
	delete(b.queues, q.topic)
	refusal := failure.about(q.topic)
	for i, d := range q.waiting {
		err := refusal
		if d.inDoubt {
			err = errorf(ErrOutcomeUnknown, "it may or may not be stored; %s: %s", refusal.Code, refusal.Message)
		} else if i > 0 {
			err = errorf(ErrAborted, "an earlier event failed with %s: %s", refusal.Code, refusal.Message)
		}
		b.settled(d, Receipt{}, err)
	}
}

// A retryBudget says how many events may be sent again to a home that is short of capacity.
// A retry that succeeds is given back, so a backlog drains at full speed after the trouble.
type retryBudget struct {
	events float64
	at     time.Time
}

const (
	retryBurstEvents     = 4_000
	retryEventsPerSecond = 500
	retryShareOfStored   = 0.1
)

func (b *retryBudget) stored(events int, wereRetried bool) {
	b.events += float64(events) * retryShareOfStored
	if wereRetried {
		b.events += float64(events)
	}
}

func (b *retryBudget) tryTake(events int, now time.Time) bool {
	b.events, b.at = min(retryBurstEvents, b.events+now.Sub(b.at).Seconds()*retryEventsPerSecond), now
	if float64(events) > b.events {
		return false
	}
	b.events -= float64(events)
	return true
}
