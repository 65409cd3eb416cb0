package lantern

import (
	"bytes"
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
)

const (
	heartbeatSeconds = 2
	silenceLimit     = 2 * heartbeatSeconds * time.Second
	// A large frame is given the time that it needs at 32 kbit/s.
	slowestByte     = time.Second / 4_000
	holdUpOthersFor = 100 * time.Millisecond
	// After a wait in vain none follows for this long, or slow loops' waits would add up.
	restAfterHoldUp = time.Second
	checkTokenEvery = 500 * time.Millisecond
	messageMaxBytes = 1 << 20
)

var errSilent = errors.New("the replica fell silent")

// A session is the life of one socket. It asks for a connection's topics, and hands each its frames.
type session struct {
	conn      *connection
	shared    *subscriber
	socket    *websocket.Conn
	token     atomic.Pointer[token] // The last that was sent.
	hasOutput signal
	hasRoom   signal

	// Only the reading goroutine uses these.
	patience   time.Duration
	isAccepted bool
	mayWaitAt  time.Time

	// The connection's lock guards the rest.
	outbox []request
	asked  map[string]*stream
	parked map[*stream]bool // Asked for again once the application has made room.
	// Unanswered unsubscribes. Until then, a topic's frames belong to its earlier stream.
	leaving map[string]int
}

func newSession(conn *connection, socket *websocket.Conn, t token, patience time.Duration) *session {
	s := &session{
		conn: conn, shared: conn.shared, socket: socket, patience: patience,
		hasOutput: make(signal, 1), hasRoom: make(signal, 1),
		asked: map[string]*stream{}, parked: map[*stream]bool{}, leaving: map[string]int{},
	}
	s.token.Store(&t)
	socket.SetReadLimit(messageMaxBytes)
	if t.text != "" {
		s.send(request{Type: "auth", Token: t.text})
	}
	seals := s.shared.sealsFor(conn.urls)
	s.send(request{Type: "heartbeat", Seconds: heartbeatSeconds, Seal: &seals})
	return s
}

// run returns why the socket can no longer be used.
func (s *session) run(ctx context.Context) error {
	own, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(own, func() { s.socket.Close() })
	s.locked(func() {
		s.conn.session = s
		for _, st := range s.conn.streams {
			s.ask(st)
		}
	})
	go s.write(own)
	go s.renewTokens(own)
	err := s.read()
	s.locked(func() { s.conn.session = nil })
	s.shared.statuses.withdraw(s, ctx.Err() == nil)
	if os.IsTimeout(err) {
		return errSilent
	}
	return err
}

func (s *session) read() error {
	var m message
	var text bytes.Buffer
	for {
		// Silence counts only from here, so a slow application is not taken for a dead replica.
		s.socket.SetReadDeadline(time.Now().Add(s.patience + time.Duration(m.NextBytes)*slowestByte))
		_, reader, err := s.socket.NextReader()
		if err != nil {
			return err
		}
		text.Reset()
		if _, err := text.ReadFrom(reader); err != nil {
			return err
		}
		if err := m.read(text.Bytes()); err != nil {
			return wrap(ErrProtocol, "a frame is malformed", err)
		}
		if err := s.receive(&m); err != nil {
			return err
		}
	}
}

func (s *session) receive(m *message) error {
	switch {
	case m.isOfStream() || m.Type == "error" && m.Error != nil && m.Topic != "":
		return s.deliver(m)
	case m.Type == "error" && m.Error != nil:
		s.shared.onError(m.Error)
	case m.Type == "unsubscribed":
		s.unsubscribed(m.Topic)
	case m.Type == "authed":
		s.isAccepted = true
		if m.ExpiresInMs > 0 {
			s.shared.tokens.accepted(*s.token.Load(), m.ExpiresInMs)
		}
	case m.Type == "seal":
		s.shared.keepSeal(m.Home, m.Seal)
	case m.Type == "status":
		s.shared.statuses.hear(s, Status{m.Home, m.State, time.Duration(m.LagMs) * time.Millisecond})
	}
	return nil
}

// A replica tells a socket only of the homes in which that has a topic.
func (s *session) unsubscribed(topic string) {
	home, hasMore := homeOf(topic), false
	s.locked(func() {
		if s.leaving[topic]--; s.leaving[topic] <= 0 {
			delete(s.leaving, topic)
		}
		for other := range s.asked {
			hasMore = hasMore || homeOf(other) == home
		}
	})
	if !hasMore {
		s.shared.statuses.leave(s, home)
	}
}

func (s *session) deliver(m *message) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	st := s.asked[m.Topic]
	if st == nil || s.leaving[m.Topic] > 0 {
		return nil
	}
	if m.Type == "error" {
		s.refused(st, m.Error.about(m.Topic))
		return nil
	}
	err := st.receive(m)
	s.waitForRoom(st)
	return err
}

func (s *session) refused(st *stream, refusal *Error) {
	delete(s.asked, st.request.Topic)
	// ErrUnauthorized concerns the connection, which mends it with a new token.
	if refusal.Code != ErrOverloaded && refusal.Code != ErrNotReady && refusal.Code != ErrUnauthorized {
		st.end(refusal)
		return
	}
	if refusal.Limit != "" && st.refusals == 0 {
		s.unlocked(func() { s.shared.onError(refusal) })
	}
	time.AfterFunc(reconnectWait(st.refusals), func() { s.locked(func() { s.ask(st) }) })
	st.refusals++
}

// waitForRoom stops the reading. If that holds up other topics, it parks this one.
func (s *session) waitForRoom(st *stream) {
	for st.isFull() && st.err == nil {
		if time.Now().Before(s.mayWaitAt) && s.holdsUpOthers(st) {
			s.leave(st)
			s.ask(st)
			return
		}
		s.unlocked(func() {
			select {
			case <-s.hasRoom:
			case <-time.After(holdUpOthersFor):
				s.mayWaitAt = time.Now().Add(restAfterHoldUp)
			}
		})
	}
}

// A feed's parts share one loop, so none of them waits for another.
func (s *session) holdsUpOthers(st *stream) bool {
	for _, other := range s.conn.streams {
		if other != st && (st.feed == nil || other.feed != st.feed) {
			return true
		}
	}
	return false
}

func (s *session) ask(st *stream) { s.askAs(st, st.request) }

func (s *session) askAs(st *stream, r request) {
	switch {
	case st.err != nil || s.conn.session != s:
	case st.isFull():
		s.parked[st] = true
	default:
		s.asked[st.request.Topic], st.isAnswered = st, false
		s.send(r)
	}
}

func (s *session) leave(st *stream) {
	delete(s.parked, st)
	if topic := st.request.Topic; s.asked[topic] == st {
		delete(s.asked, topic)
		s.leaving[topic]++
		s.send(request{Type: "unsubscribe", Topic: topic})
		s.hasRoom.raise()
	}
}

func (s *session) emptied(st *stream) {
	s.hasRoom.raise()
	if s.parked[st] {
		delete(s.parked, st)
		resumed := st.request
		resumed.Resumes = true
		s.askAs(st, resumed)
	}
}

func (s *session) send(r request) {
	s.outbox = append(s.outbox, r)
	s.hasOutput.raise()
}

func (s *session) write(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.hasOutput:
		}
		var requests []request
		s.locked(func() { requests, s.outbox = s.outbox, nil })
		for _, r := range requests {
			if s.socket.WriteJSON(r) != nil {
				return // The reader meets the failure too.
			}
		}
	}
}

func (s *session) renewTokens(ctx context.Context) {
	for s.shared.tokens.renewable() && sleep(ctx, checkTokenEvery) {
		// The replica closes the socket as the token expires, and the failure is reported then.
		if t, failure := s.shared.tokens.get(ctx); failure == nil && t != *s.token.Load() {
			s.token.Store(&t)
			s.locked(func() { s.send(request{Type: "auth", Token: t.text}) })
		}
	}
}

func (s *session) locked(step func()) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	step()
}

func (s *session) unlocked(step func()) {
	s.conn.mu.Unlock()
	defer s.conn.mu.Lock()
	step()
}
