package lantern

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
)

var addressPattern = regexp.MustCompile(`^(?:http|ws)(s?://[^?#\s]+?)/*$`)

// A directory has the HTTP addresses that serve each home.
type directory struct {
	usual  []string
	listed map[string][]string
}

func newDirectory(addresses []string, homes map[string][]string) (d directory, err error) {
	d.listed = map[string][]string{}
	for home, listed := range homes {
		if d.listed[home], err = httpURLs(listed); err != nil {
			return d, err
		}
	}
	d.usual, err = httpURLs(addresses)
	return d, err
}

func (d directory) urlsOf(home string) []string {
	if urls, isListed := d.listed[home]; isListed {
		return urls
	}
	return d.usual
}

func httpURLs(addresses []string) (urls []string, _ error) {
	for _, address := range addresses {
		match := addressPattern.FindStringSubmatch(strings.TrimSpace(address))
		parsed, err := url.Parse(strings.TrimSpace(address))
		if match == nil || err != nil || parsed.Hostname() == "" {
			return nil, fmt.Errorf(`lantern: %q is not an address like "https://example.com"`, address)
		}
		urls = append(urls, "http"+match[1])
	}
	if len(urls) == 0 {
		return nil, errors.New(`lantern: list at least one address, such as "https://example.com"`)
	}
	return urls, nil
}

func homeOf(topic string) string {
	home, _, _ := strings.Cut(topic, "/")
	return home
}

// A rotation has the replicas to try, in a random order, so that clients spread over them.
type rotation []string

func newRotation(urls []string) rotation {
	r := slices.Clone(urls)
	rand.Shuffle(len(r), func(i, j int) { r[i], r[j] = r[j], r[i] })
	return r
}

func (r rotation) current() string { return r[0] }

// failed moves on, unless an earlier failure of the same replica already has.
func (r rotation) failed(url string) {
	if url == r[0] {
		r[copy(r, r[1:])] = url
	}
}

// backoff is a random wait under a ceiling that doubles, so that a crowd never returns together.
func backoff(failures int, first, longest time.Duration) time.Duration {
	return rand.N(min(longest, first<<min(failures, 16)))
}

func reconnectWait(failures int) time.Duration {
	return backoff(failures, 500*time.Millisecond, 10*time.Second)
}

// redialWait grows only after the other addresses have had a try, or a few tries of a balancer's,
// since a busy replica turns viewers away for the sake of those with room.
func redialWait(failures, addresses int) time.Duration {
	quickTries := min(15, max(3, addresses-1))
	return reconnectWait(max(0, failures-quickTries))
}

// sleep reports whether the time passed before the context ended.
func sleep(ctx context.Context, wait time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(wait):
		return true
	}
}
