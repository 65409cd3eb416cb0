package lantern

import (
	"cmp"
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"
)

var (
	errNoTurn = errorf(ErrTimeout, "its turn did not come in time")
	// A replica refuses with no others. A proxy's 408, say, may come after it passed the request on.
	refusalStatuses = []int{400, 401, 403, 404, 405, 413, 429}
	proxyCodes      = map[int]Code{413: ErrTooLarge, 429: ErrOverloaded}
	clockPattern    = regexp.MustCompile(`^\w{1,20}$`)
)

// A passing failure says nothing against the event, so it is tried again, on another replica.
func (c Code) isPassing() bool {
	return c.isStrain() || c == ErrHomeUnreachable || c == ErrNotReady || c == ErrUnreachable || c == ErrNoToken
}

// Strain may come from too much load, which a retry adds to.
func (c Code) isStrain() bool { return c == ErrOverloaded || c == ErrOutcomeUnknown }

// These fail all of a request's events. Another address may have other keys, or be elsewhere.
func (c Code) isOfAddress() bool { return c == ErrUnauthorized || c == ErrWrongRegion }

// A reply has one outcome for each event of a request, or one failure for the whole.
type reply struct {
	each       []outcome
	whole      *Error
	retryAfter time.Duration
	clock      *clockReading // If the request came outside its window.
}

type outcome struct {
	Receipt
	*Error
}

func (o outcome) isMalformed() bool {
	if o.Error != nil {
		return o.Code == ""
	}
	return o.Cursor == ""
}

func (r reply) is(code Code) bool { return r.whole != nil && r.whole.Code == code }

func (r reply) failureOf(index int) *Error {
	if r.whole != nil {
		return r.whole
	}
	return r.each[index].Error
}

// forEach turns the failure of a whole request into one for each of its events.
func (r reply) forEach(count int) reply {
	each := make([]outcome, count)
	for i := range each {
		each[i].Error = r.whole
	}
	return reply{each: each, retryAfter: r.retryAfter}
}

// readReply believes only a well-formed answer. Any other, such as a proxy's 502, proves nothing.
func readReply(a answer, count int) reply {
	r := reply{retryAfter: a.retryAfter()}
	if a.status == http.StatusOK || a.status == http.StatusFailedDependency {
		r.each = make([]outcome, 0, count)
		err := json.Unmarshal(a.body, &r.each)
		if err == nil && len(r.each) == count && !slices.ContainsFunc(r.each, outcome.isMalformed) {
			return r
		}
	}
	r.whole = a.failure()
	var reading clockReading
	if json.Unmarshal(a.body, &reading) == nil && clockPattern.MatchString(reading.Name) {
		r.clock = &reading
	}
	return r
}

// An answer is an HTTP response that has been read to its end.
type answer struct {
	status int
	header http.Header
	body   []byte
}

// failure puts an answer that is no success in the replica's own terms.
func (a answer) failure() *Error {
	var refusal Error
	isReplicas := json.Unmarshal(a.body, &refusal) == nil && refusal.Code != ""
	if isReplicas && (slices.Contains(refusalStatuses, a.status) || a.status >= 500 && refusal.Code.isPassing()) {
		return &refusal
	}
	return errorf(cmp.Or(proxyCodes[a.status], ErrOutcomeUnknown), "the answer was %d: %.200q", a.status, a.body)
}

// A replica gives seconds, and a proxy may give a date.
func (a answer) retryAfter() time.Duration {
	text := a.header.Get("Retry-After")
	if date, err := http.ParseTime(text); err == nil {
		return min(max(0, time.Until(date)), time.Hour)
	}
	seconds, _ := strconv.ParseUint(text, 10, 16)
	return time.Duration(seconds) * time.Second
}
