package lantern

import (
	"strconv"
	"testing"
	"time"
)

func TestTheWaitsForSlowLoopsDoNotAddUp(t *testing.T) {
	conn := &connection{streams: map[string]*stream{}}
	s := &session{conn: conn, parked: map[*stream]bool{}}
	conn.session = s
	for n := range topicsPerConnection {
		conn.streams[strconv.Itoa(n)] = &stream{bytes: streamBufferBytes + 1}
	}
	done := make(chan struct{})
	go s.locked(func() {
		for _, full := range conn.streams {
			s.waitForRoom(full)
		}
		close(done)
	})
	select {
	case <-done:
	case <-time.After(topicsPerConnection * holdUpOthersFor / 2):
		t.Fatal("the socket is held up for each slow loop in turn")
	}
	if len(s.parked) != topicsPerConnection {
		t.Fatalf("%d streams are parked", len(s.parked))
	}
}

func TestAFeedsPartIsNotParkedForItsOthers(t *testing.T) {
	feed := &feedReader{}
	full := &stream{feed: feed, bytes: streamBufferBytes + 1}
	conn := &connection{streams: map[string]*stream{"a/*/0": full, "a/*/1": {feed: feed}}}
	s := &session{conn: conn, parked: map[*stream]bool{}}
	conn.session = s
	time.AfterFunc(5*holdUpOthersFor, func() { s.locked(func() { full.bytes = 0 }) })
	s.locked(func() { s.waitForRoom(full) })
	if s.parked[full] {
		t.Fatal("its cursor would be judged again")
	}
}

func TestAParkedStreamSaysThatItResumes(t *testing.T) {
	full := &stream{request: request{Type: "subscribe", Topic: "a/b", Cursor: "e-9"}, bytes: streamBufferBytes + 1}
	conn := &connection{streams: map[string]*stream{"a/b": full, "a/quiet": {}}}
	s := &session{conn: conn, asked: map[string]*stream{}, parked: map[*stream]bool{}}
	conn.session = s
	s.locked(func() { s.waitForRoom(full) })
	full.bytes = 0
	s.emptied(full)
	want := request{Type: "subscribe", Topic: "a/b", Cursor: "e-9", Resumes: true}
	if len(s.outbox) != 1 || s.outbox[0] != want {
		t.Fatalf("it sent %+v", s.outbox)
	}
	if full.request.Resumes {
		t.Fatal("it would say so on its next socket too")
	}
}
