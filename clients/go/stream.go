package lantern

// The application may be working through as much again.
const streamBufferBytes = 512 << 10

// A stream has one topic's frames, checked and queued for the application. It outlives sockets.
type stream struct {
	yieldsResets bool
	feed         *feedReader // If it is a part of one. It then yields its starts too.
	onStart      func(cursor string)
	changed      signal

	// The lock of its connection guards the rest.
	request    request // Its cursor covers all that has been queued.
	checker    checker
	isAnswered bool // Since it was last asked for.
	refusals   int  // Since the last answer.
	frames     []Frame
	bytes      int
	err        error // It ends the stream, after the queued frames.
}

func newStream(r request, c checker) *stream {
	return &stream{request: r, checker: c, changed: make(signal, 1)}
}

func (s *stream) isFull() bool { return s.bytes > streamBufferBytes }

// receive fails, and queues nothing, if the message would skip or repeat an event.
func (s *stream) receive(m *message) error {
	frame, ok := s.checker.next(m, s.request.Cursor, !s.isAnswered)
	if !ok {
		return errorf(ErrProtocol, "%s: the replica sent %s %d when the cursor was %q",
			s.request.Topic, m.Type, m.Seq, s.request.Cursor)
	}
	s.isAnswered, s.refusals = true, 0
	if frame.Kind == "" {
		return nil
	}
	if s.request.Type == "watch" { // A slow application skips the values that are out of date.
		s.frames, s.bytes = s.frames[:0], 0
	}
	s.request.Cursor = frame.Cursor
	s.frames = append(s.frames, frame)
	s.bytes += len(frame.Data) + eventOverheadBytes
	s.changed.raise()
	return nil
}

func (s *stream) end(err error) {
	s.err = err
	s.changed.raise()
}

// A signal wakes one goroutine, which then looks at what has changed.
type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
