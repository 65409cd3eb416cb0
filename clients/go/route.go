package lantern

import (
	"cmp"
	"regexp"
	"strings"
	"sync"
	"time"
)

const (
	// A replica answers within 5 s; the rest is for the way there and back.
	requestTimeout        = 8 * time.Second
	longestRequestTimeout = time.Minute
	smallRequestBytes     = 4_000
	// So that one wild Retry-After cannot stop a publisher for good.
	longestPause = time.Minute
	// A replica has a new seal about this often.
	showSealEvery = time.Second
)

// A misspelt topic can start with anything, and a header cannot hold that.
var homePattern = regexp.MustCompile(`^[\w.-]{1,63}$`)

// A route says which replica takes one home's requests, and how large they may be.
//
// A slow link looks like a dead replica. Each timeout therefore shrinks the next request, and an
// event that is larger still gets more time.
type route struct {
	home string
	pace pace

	mu          sync.Mutex
	addresses   rotation
	roomBytes   float64
	limits      Limits // Those of the last token that was sent.
	refusal     *Error
	pausedUntil time.Time
	// The home's signed word of how far it had come. Shown again, it reveals a rollback.
	seal       string
	showSealAt time.Time
}

func newRoute(home string, urls []string) *route {
	firstSeal := homePattern.FindString(home) // The name alone asks for one.
	return &route{home: home, addresses: newRotation(urls), roomBytes: requestMaxBytes, seal: firstSeal}
}

// A replica takes at most a second's worth of a token's limits.
func (r *route) requestLimit() (events, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	bytes = min(int(r.roomBytes), cmp.Or(r.limits.BytesPerSecond, requestMaxBytes))
	return cmp.Or(r.limits.EventsPerSecond, requestMaxEvents), bytes
}

// cost is how long the token's limits take to allow these.
func (r *route) cost(drafts []*draft) (cost time.Duration) {
	r.mu.Lock()
	limits := r.limits
	r.mu.Unlock()
	if limits.BytesPerSecond > 0 {
		for _, d := range drafts {
			cost += time.Duration(d.dataBytes()) * time.Second
		}
		cost /= time.Duration(limits.BytesPerSecond)
	}
	if limits.EventsPerSecond > 0 {
		cost = max(cost, time.Duration(len(drafts))*time.Second/time.Duration(limits.EventsPerSecond))
	}
	return cost
}

// next returns where to send, or the refusal that still stands.
func (r *route) next() (url string, standing reply) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if left := time.Until(r.pausedUntil); left > 0 {
		return "", reply{whole: r.refusal, retryAfter: left}
	}
	return r.addresses.current(), reply{}
}

// leaving returns the time that a request may take, and the seal that it shows, if one is due.
func (r *route) leaving(size int, t token) (timeout time.Duration, seal string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.limits = t.Lantern.Limits
	if time.Now().After(r.showSealAt) {
		seal = r.seal
	}
	timeout = time.Duration(float64(requestTimeout) * max(1, float64(size)/r.roomBytes))
	return min(timeout, longestRequestTimeout), seal
}

func (r *route) timedOut(size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.roomBytes = max(smallRequestBytes, min(r.roomBytes, float64(size))/8)
}

func (r *route) answered(size int, took time.Duration, shownSeal, givenSeal string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fitsInHalfTheTime := float64(size) * float64(requestTimeout/2) / float64(max(took, time.Millisecond))
	r.roomBytes = min(requestMaxBytes, max(r.roomBytes, fitsInHalfTheTime))
	if shownSeal == "" {
		return
	}
	r.showSealAt = time.Now().Add(showSealEvery)
	// A new seal stands only for the one that was shown, so it replaces no other.
	if shownSeal == r.seal && strings.HasPrefix(givenSeal, r.home+":") {
		r.seal = givenSeal
	}
}

// learn pauses or moves on, as the reply to a request of count events demands.
func (r *route) learn(url string, got reply, count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// An overloaded home's wait holds for later events too, or giving up would defeat it.
	if got.is(ErrOverloaded) && got.retryAfter > 0 {
		r.refusal, r.pausedUntil = got.whole, time.Now().Add(min(got.retryAfter, longestPause))
	}
	for i := range count {
		// Each process counts a token's limit for itself, so moving on would multiply the limit.
		if f := got.failureOf(i); f != nil && f.Limit != "token" && (f.Code.isPassing() || f.Code.isOfAddress()) {
			r.addresses.failed(url)
			return
		}
	}
}
