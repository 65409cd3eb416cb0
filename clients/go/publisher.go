package lantern

import (
	"maps"
	"sync"
	"time"
)

const (
	requestsPerHome = 4
	// Far more than a cluster has. Misspelt topics could name any number.
	maxIdleHomes = 1_000
)

var errClientClosed = errorf(ErrClosed, "this client has been closed")

// A publisher runs the requests and timers that take events to an outcome.
type publisher struct {
	directory       directory
	sender          *sender
	timeout         time.Duration
	maxPendingBytes int
	pending         sync.WaitGroup

	mu           sync.Mutex // Also guards each home, except for its route.
	homes        map[string]*home
	pendingBytes int
	isClosed     bool
}

type home struct {
	route   *route
	backlog backlog
	workers int
}

func newPublisher(config Config, directory directory, tokens *tokens) *publisher {
	return &publisher{
		directory:       directory,
		sender:          newSender(tokens, config.TLS),
		timeout:         config.PublishTimeout,
		maxPendingBytes: config.MaxPendingBytes,
		homes:           map[string]*home{},
	}
}

func (p *publisher) add(d *draft) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed {
		return errClientClosed
	}
	if p.pendingBytes+d.cost() > p.maxPendingBytes {
		return errorf(ErrQueueFull, "too much is unacknowledged: wait for earlier events, and try again")
	}
	p.pendingBytes += d.cost()
	p.pending.Add(1)
	d.deadline = time.Now().Add(p.timeout)
	h := p.homeNamed(homeOf(d.topic))
	h.backlog.add(d)
	p.staff(h)
	return nil
}

func (p *publisher) close() {
	p.locked(func() { p.isClosed = true })
	p.pending.Wait()
	p.sender.transport.CloseIdleConnections()
}

func (p *publisher) homeNamed(name string) *home {
	h := p.homes[name]
	if h == nil {
		if len(p.homes) > maxIdleHomes {
			maps.DeleteFunc(p.homes, func(_ string, h *home) bool { return len(h.backlog.queues) == 0 })
		}
		h = &home{
			route:   newRoute(name, p.directory.urlsOf(name)),
			backlog: backlog{settled: p.settled, later: p.later, queues: map[string]*queue{}},
		}
		p.homes[name] = h
	}
	return h
}

// staff starts another worker if a topic is ready. All that is added until it runs shares a request.
func (p *publisher) staff(h *home) {
	if h.workers < requestsPerHome && len(h.backlog.ready) > 0 {
		h.workers++
		go p.locked(func() { p.work(h) })
	}
}

// work sends one request after another, until no topic is ready.
func (p *publisher) work(h *home) {
	for {
		maxEvents, maxBytes := h.route.requestLimit()
		next := h.backlog.take(time.Now(), maxEvents, maxBytes)
		if len(next.drafts) == 0 {
			h.workers--
			return
		}
		p.staff(h)
		p.mu.Unlock()
		r := p.sender.send(h.route, next.drafts)
		p.mu.Lock()
		held := h.backlog.settle(next, r, time.Now())
		// A wait for some topics holds up no others. One for the whole request also keeps its worker.
		if r.whole != nil && len(held.queues) > 0 {
			p.after(h, held, p.work)
			return
		}
		p.after(h, held, p.staff)
	}
}

// after calls then once the held topics are released or given up.
func (p *publisher) after(h *home, held hold, then func(*home)) {
	if len(held.queues) == 0 {
		then(h)
		return
	}
	p.later(held.wait, func() { p.after(h, h.backlog.resume(held, time.Now()), then) })
}

func (p *publisher) later(wait time.Duration, step func()) {
	time.AfterFunc(wait, func() { p.locked(step) })
}

func (p *publisher) locked(step func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	step()
}

func (p *publisher) settled(d *draft, receipt Receipt, err error) {
	p.pendingBytes -= d.cost()
	d.result.settle(receipt, err)
	p.pending.Done()
}
