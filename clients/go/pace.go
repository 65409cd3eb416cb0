package lantern

import (
	"sync"
	"time"
)

const (
	// A replica lets a user be this far ahead of its token's limits.
	tokenBurst = time.Second
	// The last request may have been slower on its way than the next.
	paceMargin = 50 * time.Millisecond
	pacedFor   = time.Minute
)

// A pace spaces requests out by a token's limits, at an address that has lately refused one for
// them. Refusals and their waits would leave much of the limit unused. Other addresses are not
// paced, since each process behind one counts for itself.
type pace struct {
	mu    sync.Mutex
	byURL map[string]account
}

type account struct{ paidAt, until time.Time }

func (p *pace) refused(url string, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.byURL[url] = account{paidAt: latest(p.byURL[url].paidAt, now.Add(tokenBurst)), until: now.Add(pacedFor)}
}

// wait books a request that takes cost of the limits, and says how long it must wait.
func (p *pace) wait(url string, cost time.Duration, now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	a := p.byURL[url]
	if now.After(a.until) {
		return 0
	}
	start := latest(now, a.paidAt.Add(cost-tokenBurst+paceMargin))
	a.paidAt = latest(a.paidAt, start).Add(cost)
	p.byURL[url] = a
	return start.Sub(now)
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
