package lantern

import (
	"fmt"
	"strings"
)

// A Code names a kind of failure. Test for one with [errors.Is].
type Code string

// The codes that programs most often act on. Any other is in [Error.Code], as the replica gave it.
const (
	ErrAborted         Code = "aborted"          // An earlier event of the same topic failed.
	ErrBadCursor       Code = "bad_cursor"       // The cursor is malformed.
	ErrBadRequest      Code = "bad_request"      // The replica cannot read the request.
	ErrBadTopic        Code = "bad_topic"        // The topic's name is malformed.
	ErrClosed          Code = "closed"           // The client has been closed.
	ErrForbidden       Code = "forbidden"        // The token lacks a grant, or the topic has another owner.
	ErrHomeUnreachable Code = "home_unreachable" // The replica cannot reach the topic's home.
	ErrNoFeed          Code = "no_feed"          // The feed is off.
	ErrNoToken         Code = "no_token"         // Config.TokenFunc failed.
	ErrNotReady        Code = "not_ready"        // The replica cannot answer yet.
	ErrOutcomeUnknown  Code = "outcome_unknown"  // The event may or may not be stored.
	ErrOverloaded      Code = "overloaded"       // The cluster or the token is at a limit.
	ErrProtocol        Code = "protocol"         // A replica sent a frame that cannot be right.
	ErrQueueFull       Code = "queue_full"       // Config.MaxPendingBytes is reached.
	ErrReset           Code = "reset"            // Events were missed for good. See [WithResets].
	ErrTimeout         Code = "timeout"          // The event's turn did not come in time.
	ErrTooLarge        Code = "too_large"        // The data is over 256 KiB.
	ErrTooManyTopics   Code = "too_many_topics"  // The client has 100 sockets.
	ErrUnauthorized    Code = "unauthorized"     // The token was refused.
	ErrUnknownHome     Code = "unknown_home"     // The topic does not begin with a region's name.
	ErrUnreachable     Code = "unreachable"      // No connection could be made.
	ErrWrongRegion     Code = "wrong_region"     // The home stays in other regions. See Config.Homes.
	ErrWrongSeq        Code = "wrong_seq"        // The number given to [WithSeq] is not the next.
)

func (c Code) Error() string { return string(c) }

// An Error is a refusal by the cluster, or a failure to reach it.
type Error struct {
	Code    Code   `json:"error"`
	Message string `json:"message"`
	// Head is the topic's last number, with [ErrWrongSeq] or an owner's [ErrForbidden].
	Head int64 `json:"head"`
	// Regions are those that serve the topic's home, with [ErrWrongRegion].
	Regions []string `json:"regions"`
	// Limit is "token" if [ErrOverloaded] comes from the token's own limit.
	Limit string `json:"limit"`

	cause error
}

func (e *Error) Error() string { return fmt.Sprintf("lantern: %s: %s", e.Code, e.Message) }

// Is reports whether target is the error's [Code].
func (e *Error) Is(target error) bool { return target == e.Code }

// Unwrap returns the error of the context, network or token function behind this one, if any.
func (e *Error) Unwrap() error { return e.cause }

func errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func wrap(code Code, message string, cause error) *Error {
	return &Error{Code: code, Message: fmt.Sprintf("%s: %v", message, cause), cause: cause}
}

// about returns a copy that names the topic.
func (e *Error) about(topic string) *Error {
	named := *e
	named.Message = topic + ": " + e.Message
	if len(e.Regions) > 0 {
		named.Message += "; in Config.Homes, give this home an address of " + strings.Join(e.Regions, " or ")
	}
	return &named
}
