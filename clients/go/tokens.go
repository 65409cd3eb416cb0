package lantern

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"time"
)

const (
	tokenFuncTimeout  = 10 * time.Second
	shortestTokenLife = 2 * time.Second
	unknownTokenLife  = time.Minute
	longestTokenLife  = 24 * time.Hour
)

var jwtPattern = regexp.MustCompile(`^[\w=-]+\.([\w-]+)=*\.[\w=-]+$`)

// A token is a JWT and the claims that the client acts on. The zero value is for auth being off.
type token struct {
	text      string
	IssuedAt  float64 `json:"iat"`
	ExpiresAt float64 `json:"exp"`
	Lantern   struct{ Limits Limits }
}

func parseToken(text string) (token, error) {
	match := jwtPattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return token{}, errors.New("lantern: the token is not a JWT, which has three parts with dots between")
	}
	// The replica says what is wrong with claims that cannot be read.
	parsed := token{text: match[0]}
	claims, _ := base64.RawURLEncoding.DecodeString(match[1])
	_ = json.Unmarshal(claims, &parsed)
	return parsed, nil
}

// likelyLife believes this machine's clock only where it falls within the token's life.
func (t token) likelyLife() time.Duration {
	seconds := t.ExpiresAt - max(float64(time.Now().Unix()), t.IssuedAt)
	if seconds <= 0 {
		return unknownTokenLife
	}
	return time.Duration(min(seconds, longestTokenLife.Seconds())) * time.Second
}

// tokens holds the current token, and knows when to ask the application for the next.
type tokens struct {
	fetch func(context.Context) (string, error)

	mu                 sync.Mutex
	current            token
	renewAt, expiresAt time.Time
	renewal            chan struct{} // Closed when the call of fetch that is under way has ended.
	failures           int
	failure            error
}

func newTokens(fixed string, fetch func(context.Context) (string, error)) (t *tokens, err error) {
	if fixed != "" && fetch != nil {
		return nil, errors.New("lantern: set Token or TokenFunc, but not both")
	}
	t = &tokens{fetch: fetch}
	if fixed != "" {
		t.current, err = parseToken(fixed)
	}
	return t, err
}

func (t *tokens) renewable() bool { return t.fetch != nil }

// get fails if the application's function fails or hangs, and no token is left.
func (t *tokens) get(ctx context.Context) (token, *Error) {
	if renewal := t.renewIfDue(); renewal != nil {
		select {
		case <-renewal:
		case <-ctx.Done():
			return token{}, wrap(ErrNoToken, "TokenFunc has not returned", ctx.Err())
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.failure != nil && time.Now().After(t.expiresAt) {
		return token{}, wrap(ErrNoToken, "TokenFunc failed", t.failure)
	}
	return t.current, nil
}

// accepted notes how long the replica says the token has left, which no clock here can get wrong.
func (t *tokens) accepted(used token, leftMs int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if used == t.current && t.failure == nil {
		t.useFor(time.Duration(min(leftMs, longestTokenLife.Milliseconds())) * time.Millisecond)
	}
}

func (t *tokens) refused(used token) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if used == t.current {
		t.renewAt, t.expiresAt = time.Time{}, time.Time{}
	}
}

// renewIfDue returns the renewal to wait for. There is none while the token in hand is good.
func (t *tokens) renewIfDue() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.renewable() && t.renewal == nil && time.Now().After(t.renewAt) {
		t.renewal = make(chan struct{})
		go t.renew()
	}
	if time.Until(t.expiresAt) > time.Second {
		return nil
	}
	return t.renewal
}

// renew gives up at the timeout, even if the function ignores its context.
func (t *tokens) renew() {
	ctx, cancel := context.WithTimeout(context.Background(), tokenFuncTimeout)
	defer cancel()
	isInTime := context.AfterFunc(ctx, func() { t.renewed(token{}, ctx.Err()) })
	switch text, err := t.fetch(ctx); {
	case !isInTime():
	case err != nil:
		t.renewed(token{}, err)
	default:
		t.renewed(parseToken(text))
	}
}

func (t *tokens) renewed(fresh token, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	close(t.renewal)
	t.renewal, t.failure = nil, err
	if err != nil {
		t.renewAt = time.Now().Add(time.Second + reconnectWait(t.failures))
		t.failures++
		return
	}
	t.current, t.failures = fresh, 0
	t.useFor(fresh.likelyLife())
}

func (t *tokens) useFor(life time.Duration) {
	life = max(life, shortestTokenLife)
	t.renewAt, t.expiresAt = time.Now().Add(life/2+rand.N(life/6)), time.Now().Add(life)
}
