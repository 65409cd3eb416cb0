package lantern

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

// A Revocation names a user's tokens by Subject, or one token by ID.
type Revocation struct {
	Subject string `json:"sub,omitempty"`
	ID      string `json:"jti,omitempty"`
	// Before spares the user's tokens from later seconds. The default is now.
	Before time.Time `json:"-"`
}

// unlistedHomes stands for the homes that one process has yet to list. It holds for that answer alone.
const unlistedHomes = "*"

// Revoke voids tokens, and returns once every home has stored that. It tries for as long as a publish
// does. After an error some homes may have stored it, and calling again is safe.
func (c *Client) Revoke(ctx context.Context, whom Revocation) error {
	order := struct {
		Revocation
		Seconds any `json:"before,omitempty"`
	}{Revocation: whom}
	if !whom.Before.IsZero() {
		order.Seconds = whom.Before.Add(time.Second - 1).Unix() // Rounded up, since an iat is rounded down.
	}
	results := map[string]Code{}
	return c.publisher.order(ctx, "", "/v1/revoke", &order, func(a answer) *Error {
		var body struct {
			Homes  map[string]Code
			Before int64
		}
		if json.Unmarshal(a.body, &body) != nil || len(body.Homes) == 0 {
			return a.failure()
		}
		if order.Seconds == nil && body.Before > 0 {
			order.Seconds = body.Before // Or each attempt would void the tokens issued since the last.
		}
		delete(results, unlistedHomes)
		for home, code := range body.Homes {
			if results[home] != "stored" {
				results[home] = code
			}
		}
		lacking := slices.DeleteFunc(slices.Sorted(maps.Keys(results)), func(home string) bool { return results[home] == "stored" })
		if len(lacking) == 0 {
			return nil
		}
		return errorf(results[lacking[0]], "not stored in %s; revoke it again later", strings.Join(lacking, ", "))
	})
}

// order sends a request that is safe to repeat, until judge finds no failure or a lasting one.
func (p *publisher) order(ctx context.Context, home, path string, order any, judge func(answer) *Error) error {
	var isClosed bool
	if p.locked(func() { isClosed = p.isClosed }); isClosed {
		return errClientClosed
	}
	addresses, deadline := newRotation(p.directory.urlsOf(home)), time.Now().Add(p.timeout)
	for failures := 0; ; failures++ {
		body, _ := appendJSON(nil, order)
		var a answer
		token, failure := p.sender.tokens.get(ctx)
		if failure == nil {
			a, failure = p.sender.post(ctx, requestTimeout, addresses.current()+path, token, http.Header{}, body)
		}
		if failure == nil {
			if failure = judge(a); failure == nil {
				return nil
			}
		}
		getsNewToken := failure.Code == ErrUnauthorized && failures == 0 && p.sender.tokens.renewable()
		wait := a.retryAfter() + reconnectWait(failures)
		if !failure.Code.isPassing() && !getsNewToken || wait >= time.Until(deadline) {
			return failure
		}
		if !sleep(ctx, wait) {
			return ctx.Err()
		}
		addresses.failed(addresses.current())
	}
}
