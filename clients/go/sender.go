package lantern

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

const (
	connectTimeout = 3 * time.Second
	// After this, a balancer's other servers are met by ordinary retries.
	meetServersFor = 2 * time.Second
	surveyFor      = 5 * time.Second
	// A balancer that picks at random repeats a server long before it has shown them all.
	surveyRepeats  = 3
	answerMaxBytes = 8 << 20
)

// A sender makes one attempt at a request.
type sender struct {
	tokens    *tokens
	transport *http.Transport
	windows   arrivalWindows
}

func newSender(tokens *tokens, config *tls.Config) *sender {
	return &sender{
		tokens:  tokens,
		windows: arrivalWindows{readings: map[string][]clockReading{}},
		transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
			TLSClientConfig:     config,
			TLSHandshakeTimeout: requestTimeout,
			MaxIdleConnsPerHost: 32 * requestsPerHome, // A cluster has at most 32 homes.
			IdleConnTimeout:     30 * time.Second,
		},
	}
}

func (s *sender) send(route *route, drafts []*draft) reply {
	url, r := route.next()
	if r.whole != nil {
		return r
	}
	if cost := route.cost(drafts); cost <= tokenBurst && !s.windows.hasMetSeveral(url) {
		time.Sleep(route.pace.wait(cost, time.Now()))
	}
	if r = s.publish(route, url, drafts); r.is(ErrUnauthorized) && s.tokens.renewable() {
		r = s.publish(route, url, drafts)
	}
	if r.whole != nil && r.whole.Limit == "token" {
		// The refusal of a request that alone is over the limit says nothing about other topics.
		if route.cost(drafts) > tokenBurst {
			return r.forEach(len(drafts))
		}
		route.pace.refused(time.Now())
	}
	route.learn(url, r, len(drafts))
	return r
}

// publish sends again at once if the window is refused, and for each new server that this meets.
func (s *sender) publish(route *route, url string, drafts []*draft) reply {
	token, failure := s.tokens.get(context.Background())
	if failure != nil {
		return reply{whole: failure}
	}
	body, start := bodyOf(drafts), time.Now()
	for isFirst := true; ; isFirst = false {
		now := time.Now()
		timeout, seal := route.leaving(len(body), token)
		length := windowLength(drafts, now, timeout)
		if length <= 0 {
			return reply{whole: errNoTurn}
		}
		header := http.Header{"Lantern-Window": {s.windows.header(url, now, length)}}
		if seal != "" {
			header.Set("Lantern-Seal", seal)
		}
		a, failure := s.post(context.Background(), timeout, url+"/v1/publish", token, header, body)
		r := reply{whole: failure}
		if failure == nil {
			route.answered(len(body), time.Since(now), seal, a.header.Get("Lantern-Seal"))
			r = readReply(a, len(drafts))
		} else if time.Since(now) >= timeout {
			route.timedOut(len(body))
		}
		if r.clock == nil {
			noteDoubts(drafts, r, now.Add(length+landsAfterWindow))
			return r
		}
		s.windows.correct(url, *r.clock)
		isNewServer := r.is(ErrBadRequest)
		if isNewServer && len(body) > smallRequestBytes {
			s.survey(url, token)
		}
		if !isFirst && !(isNewServer && time.Since(start) < meetServersFor) {
			return reply{whole: errorf(ErrNotReady, "the request did not arrive within its window")}
		}
	}
}

// survey meets an address's other servers, by requests that hold no event.
func (s *sender) survey(url string, t token) {
	for start, repeats := time.Now(), 0; repeats < surveyRepeats && time.Since(start) < surveyFor; {
		header := http.Header{"Lantern-Window": {windowThatAsksTheTime}}
		a, _ := s.post(context.Background(), surveyFor, url+"/v1/publish", t, header, []byte("[]"))
		reading := readReply(a, 0).clock
		if reading == nil {
			return
		}
		if repeats++; !s.windows.correct(url, *reading) {
			repeats = 0
		}
	}
}

// post sends a body at most once. It fails with ErrUnreachable only if nothing can have been sent.
func (s *sender) post(
	ctx context.Context, timeout time.Duration, url string, t token, header http.Header, body []byte,
) (answer, *Error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) },
	})
	header.Set("Content-Type", "application/json")
	if t.text != "" {
		header.Set("Authorization", "Bearer "+t.text)
	}
	a, err := s.roundTrip(ctx, url, header, body)
	switch {
	case err != nil && isConnected.Load():
		return answer{}, wrap(ErrOutcomeUnknown, url+" did not answer", err)
	case err != nil:
		return answer{}, wrap(ErrUnreachable, "cannot connect to "+url, err)
	case a.status == http.StatusUnauthorized:
		s.tokens.refused(t)
	}
	return a, nil
}

func (s *sender) roundTrip(ctx context.Context, url string, header http.Header, body []byte) (answer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return answer{}, err
	}
	request.Header, request.GetBody = header, nil // Without GetBody, net/http cannot send it again.
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, answerMaxBytes))
	return answer{response.StatusCode, response.Header, text}, err
}

func bodyOf(drafts []*draft) []byte {
	size := 1
	for _, d := range drafts {
		size += len(d.content) + 1
	}
	body := append(make([]byte, 0, size), '[')
	for _, d := range drafts {
		body = append(append(body, d.content...), ',')
	}
	body[size-1] = ']'
	return body
}

// windowLength is how long a request may take to arrive, so that no copy outlives a key it needs.
func windowLength(drafts []*draft, now time.Time, length time.Duration) time.Duration {
	for _, d := range drafts {
		if !d.hasOnePlace {
			length = min(length, d.timeLeft(now)+arrivesAfterDeadline)
		}
	}
	return length
}

func noteDoubts(drafts []*draft, r reply, landsBy time.Time) {
	for i, d := range drafts {
		if failure := r.failureOf(i); failure != nil && failure.Code == ErrOutcomeUnknown {
			d.inDoubt = true
			if landsBy.After(d.landsBy) {
				d.landsBy = landsBy
			}
		}
	}
}
