package lantern

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	windowThatAsksTheTime = "0-0"
	// How far a server's clock may be behind the guess at it.
	clockSkew = 2 * time.Second
	// A home writes a publish within 3 s of its arrival, or never. The rest is slack.
	landsAfterWindow = clockSkew + 4*time.Second
	// Clocks whose rates differ by 0.05% stay within the skew for this long.
	readingLife = time.Hour
	// Proxies take a header of 8 KiB.
	maxClocks = 100
)

// A clockReading is what a server says as it refuses a window.
type clockReading struct {
	Name string `json:"clock"`
	Ms   int64  `json:"clock_ms"`
	at   time.Time
}

// arrivalWindows says when a request may arrive, on the clock of each server met at an address.
//
// A network or a proxy can hold a request long after its sender has left, and only the server can
// then keep it from being stored. A server that the window does not name refuses the request.
type arrivalWindows struct {
	mu       sync.Mutex
	readings map[string][]clockReading
}

// header returns the Lantern-Window of a request that leaves now.
func (w *arrivalWindows) header(url string, now time.Time, length time.Duration) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.readings[url] = slices.DeleteFunc(w.readings[url], func(r clockReading) bool {
		return now.Sub(r.at) > readingLife
	})
	var windows []string
	for _, r := range w.readings[url] {
		nowMs := r.Ms + now.Sub(r.at).Milliseconds()
		fromMs, throughMs := max(0, nowMs-clockSkew.Milliseconds()), nowMs+length.Milliseconds()
		windows = append(windows, fmt.Sprintf("%s:%d-%d", r.Name, fromMs, throughMs))
	}
	return cmp.Or(strings.Join(windows, ","), windowThatAsksTheTime)
}

func (w *arrivalWindows) correct(url string, reading clockReading) (wasKnown bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	reading.at = time.Now()
	known := w.readings[url]
	index := slices.IndexFunc(known, func(r clockReading) bool { return r.Name == reading.Name })
	switch {
	case index >= 0:
		known[index] = reading
	case len(known) == maxClocks:
		known[rand.N(maxClocks)] = reading // In a round robin, the oldest is the one needed next.
	default:
		w.readings[url] = append(known, reading)
	}
	return index >= 0
}

func (w *arrivalWindows) hasMetSeveral(url string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.readings[url]) > 1
}
