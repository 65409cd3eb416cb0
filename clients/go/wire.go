package lantern

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
)

// A request is a frame for the replica.
type request struct {
	Type    string  `json:"type"`
	Topic   string  `json:"topic,omitempty"`
	Cursor  string  `json:"cursor,omitempty"`
	Last    int     `json:"last,omitempty"`
	Resumes bool    `json:"resumes,omitempty"` // The replica is not to judge the cursor afresh.
	EveryMs int64   `json:"every_ms,omitempty"`
	Token   string  `json:"token,omitempty"`
	Seconds int     `json:"seconds,omitempty"`
	Seal    *string `json:"seal,omitempty"`
}

// A message is a frame from the replica. Each type sets some of the fields.
type message struct {
	Type, Topic, Epoch, Reason string
	Seq                        int64
	Data                       json.RawMessage
	WaitMs                     int64 `json:"wait_ms"`
	NextBytes                  int64 `json:"next_bytes"`
	ExpiresInMs                int64 `json:"expires_in_ms"`
	Home, State, Seal          string
	LagMs                      int64 `json:"lag_ms"`
	*Error
}

// These say where a topic's stream is, so one that cannot be read must not be passed over.
var streamTypes = []string{"event", "subscribed", "reset", "watching", "value", "no_value"}

func (m *message) isOfStream() bool { return slices.Contains(streamTypes, m.Type) }

func (m *message) read(text []byte) error {
	if *m = (message{}); m.readUsualEvent(text) {
		return nil
	}
	err := json.Unmarshal(text, m)
	// A newer server's frames may give these names other types.
	if errors.As(err, new(*json.UnmarshalTypeError)) && m.Type != "" && !m.isOfStream() {
		return nil
	}
	return err
}

// readUsualEvent reads an event that is laid out as replicas do it, and leaves any other frame to
// encoding/json. That would pass over the data twice, to check what its home has checked already.
func (m *message) readUsualEvent(text []byte) bool {
	rest, isEvent := bytes.CutPrefix(text, []byte(`{"type":"event","topic":"`))
	if !isEvent {
		return false
	}
	topic, rest, _ := bytes.Cut(rest, []byte(`","seq":`))
	digits, rest, _ := bytes.Cut(rest, []byte(`,"data":`))
	data, isClosed := bytes.CutSuffix(rest, []byte("}"))
	seq, err := strconv.ParseInt(string(digits), 10, 64)
	if err != nil || !isClosed || bytes.ContainsAny(topic, `"\`) || !spansOneValue(data) {
		return false
	}
	*m = message{Type: "event", Topic: string(topic), Seq: seq, Data: bytes.Clone(data)}
	return true
}

// spansOneValue reports whether strings and brackets are closed, and no member follows the first.
func spansOneValue(text []byte) bool {
	at, depth := 0, 0
	for ; at < len(text) && depth >= 0; at++ {
		switch text[at] {
		case '"':
			for at++; at < len(text) && text[at] != '"'; at++ {
				if text[at] == '\\' {
					at++
				}
			}
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		case ',':
			if depth == 0 {
				return false
			}
		}
	}
	return at > 0 && at == len(text) && depth == 0
}
