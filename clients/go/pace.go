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

// A pace spaces one home's requests out by a token's limits, for a while after one was refused for
// them. Refusals and their waits would leave much of the limit unused. It is of no use behind a
// balancer, where each server counts for itself.
type pace struct {
	mu            sync.Mutex
	paidAt, until time.Time
}

func (p *pace) refused(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paidAt, p.until = latest(p.paidAt, now.Add(tokenBurst)), now.Add(pacedFor)
}

// wait books a request that takes cost of the limits, and says how long it must wait.
func (p *pace) wait(cost time.Duration, now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.After(p.until) {
		return 0
	}
	start := latest(now, p.paidAt.Add(cost-tokenBurst+paceMargin))
	p.paidAt = latest(p.paidAt, start).Add(cost)
	return start.Sub(now)
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
