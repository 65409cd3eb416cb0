package lantern

import (
	"strconv"
	"time"
)

// A checker turns one stream's messages into frames.
type checker interface {
	// next fails if the message cannot follow the cursor. The frame has no Kind if there is nothing to
	// yield. isAnswer says that the message is the first since the stream was asked for.
	next(m *message, cursor string, isAnswer bool) (_ Frame, ok bool)
}

func cursorAt(epoch string, seq int64) string { return epoch + "-" + strconv.FormatInt(seq, 10) }

func resetFrame(m *message, cursor string) Frame {
	wait := time.Duration(m.WaitMs) * time.Millisecond
	return Frame{Kind: KindReset, Topic: m.Topic, Seq: m.Seq, Cursor: cursor, Reason: m.Reason, Wait: wait}
}

// An eventChecker lets no event be skipped or repeated.
type eventChecker struct {
	epoch string
	seq   int64
}

func (c *eventChecker) next(m *message, cursor string, isAnswer bool) (Frame, bool) {
	if m.Type == "event" {
		c.seq++
		event := Frame{Kind: KindEvent, Topic: m.Topic, Seq: m.Seq, Cursor: cursorAt(c.epoch, m.Seq), Data: m.Data}
		return event, !isAnswer && m.Seq == c.seq && m.Data != nil
	}
	c.epoch, c.seq = m.Epoch, m.Seq
	place := cursorAt(m.Epoch, m.Seq)
	if m.Type == "reset" {
		return resetFrame(m, place), m.Epoch != ""
	}
	isAtCursor := cursor == FromNow || cursor == place || cursor == FromBeginning && m.Seq == 0
	return Frame{Kind: kindStart, Cursor: place}, m.Type == "subscribed" && m.Epoch != "" && isAtCursor
}

// A valueChecker lets a watch's numbers only rise within an epoch.
type valueChecker struct {
	epoch string
	seq   int64
}

func (c *valueChecker) next(m *message, _ string, _ bool) (Frame, bool) {
	if m.Type == "watching" {
		return Frame{}, true
	}
	// A value that expires is followed by no_value with the same number.
	if m.Epoch == "" || m.Epoch == c.epoch && m.Seq < c.seq {
		return Frame{}, false
	}
	c.epoch, c.seq = m.Epoch, m.Seq
	frame := Frame{Kind: KindEvent, Topic: m.Topic, Seq: m.Seq, Cursor: cursorAt(m.Epoch, m.Seq), Data: m.Data}
	if m.Type == "no_value" {
		frame.Kind, frame.Reason = KindNoValue, m.Reason
		return frame, true
	}
	return frame, m.Type == "value" && m.Data != nil
}
