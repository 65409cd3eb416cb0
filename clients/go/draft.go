package lantern

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"
)

const (
	// A quarter of what a replica takes, and just inside what a stock nginx does.
	requestMaxBytes  = 1_000_000
	requestMaxEvents = 1_000
	// What an event costs beyond its text, so that limits on memory also hold for tiny ones.
	eventOverheadBytes = 256
	// A key outlasts the deadline by 10 s, and a request may land 6 s after its window.
	arrivesAfterDeadline = 4 * time.Second
)

// resetData stands in for the data of a reset.
type resetData struct{}

// A draft is an event that is not yet acknowledged.
type draft struct {
	publishOptions
	topic    string
	content  []byte // What every attempt sends.
	result   *Result
	deadline time.Time
	// It has a seq, and is no reset, which could skip to that over later events.
	hasOnePlace bool
	// An attempt may have been stored, so no later refusal can show that it was not.
	inDoubt bool
	landsBy time.Time // Until when such an attempt may still be stored.
}

func newDraft(topic string, data any, options []PublishOption, result *Result) (*draft, error) {
	d := &draft{topic: topic, result: result}
	for _, option := range options {
		option(&d.publishOptions)
	}
	// JSON would replace the stray bytes, and so make two names into one.
	if !utf8.ValidString(topic) || !utf8.ValidString(d.key) || !utf8.ValidString(d.writer) {
		return nil, fmt.Errorf("lantern: %q: the topic, key and writer must be valid UTF-8", topic)
	}
	content := d.appendMembers(make([]byte, 0, eventOverheadBytes))
	if _, isReset := data.(resetData); isReset {
		content = append(content, `,"reset":true`...)
	} else {
		var err error
		if content, err = appendJSON(append(content, `,"data":`...), data); err != nil {
			return nil, fmt.Errorf("lantern: %s: %w", topic, err)
		}
		d.hasOnePlace = d.hasSeq
	}
	if d.content = append(content, '}'); len(d.content) >= requestMaxBytes {
		return nil, errorf(ErrTooLarge, "%s: data is over 256 KiB", topic)
	}
	return d, nil
}

func (d *draft) appendMembers(text []byte) []byte {
	text = appendString(append(text, `{"topic":`...), d.topic)
	if d.key == "" {
		d.key = drawKey()
	}
	text = appendString(append(text, `,"key":`...), d.key)
	if d.hasSeq {
		text = strconv.AppendInt(append(text, `,"seq":`...), d.seq, 10)
	}
	if d.writer != "" {
		text = appendString(append(text, `,"writer":`...), d.writer)
	}
	if d.keep != 0 {
		text = fmt.Appendf(text, `,"keep":"%.0fs"`, d.keep.Seconds())
	}
	return text
}

// A process may be copied with its memory at any moment, so no part of a key is drawn ahead.
// The time tells apart copies of a machine whose random source has not noticed the copying.
func drawKey() string {
	var random [9]byte
	if _, err := rand.Read(random[:]); err != nil {
		panic(err) // As Go does by itself from 1.24.
	}
	return hex.EncodeToString(random[:]) + strconv.FormatInt(time.Now().UnixNano(), 32)
}

// dataBytes is what counts against a token's bytes_per_s. No string before the data can match.
func (d *draft) dataBytes() int {
	_, data, _ := bytes.Cut(d.content[:len(d.content)-1], []byte(`,"data":`))
	var compact bytes.Buffer
	if json.Compact(&compact, data) != nil {
		return 0 // It is a reset.
	}
	return compact.Len()
}

func (d *draft) cost() int { return len(d.content) + eventOverheadBytes }

// Keys expire while this machine sleeps, so a repeat heeds the wall clock too.
func (d *draft) timeLeft(now time.Time) time.Duration {
	if d.inDoubt {
		return min(d.deadline.Sub(now), d.deadline.Round(0).Sub(now))
	}
	return d.deadline.Sub(now)
}
