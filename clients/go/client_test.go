// The conformance suite has the rules that all libraries share. These are Go's own habits.
package lantern

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
)

var background = context.Background()

// clientOf serves over TLS, so every test also shows that Config.TLS is used.
func clientOf(t *testing.T, handler http.HandlerFunc) *Client {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	trust := server.Client().Transport.(*http.Transport).TLSClientConfig
	client, err := NewClient(Config{Addresses: []string{server.URL}, TLS: trust, OnError: func(err error) { t.Log(err) }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

// replica has so many events of 10 kB in every topic, and signals the end of each socket.
func replica(events int, ended signal) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		socket, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer ended.raise()
		defer socket.Close()
		for ask := (request{}); socket.ReadJSON(&ask) == nil; ask = (request{}) {
			seq, _ := strconv.Atoi(strings.TrimPrefix(ask.Cursor, "e-"))
			socket.WriteJSON(map[string]any{"type": ask.Type + "d", "topic": ask.Topic, "epoch": "e", "seq": seq})
			for seq++; ask.Type == "subscribe" && seq <= events; seq++ {
				socket.WriteJSON(map[string]any{"type": "event", "topic": ask.Topic, "seq": seq, "data": make([]byte, 7_500)})
			}
		}
	}
}

func TestLeavingTheLoopClosesTheSocket(t *testing.T) {
	ended := make(signal, 1)
	var seen []string
	start := OnStart(func(cursor string) { seen = append(seen, cursor) })
	for frame := range clientOf(t, replica(3, ended)).Subscribe(background, "a/b", FromNow, start) {
		seen = append(seen, frame.Cursor)
		break
	}
	<-ended
	if fmt.Sprint(seen) != "[e-0 e-1]" {
		t.Error(seen)
	}
}

func TestALoopEndsWithItsCauseAndNoLaterEvent(t *testing.T) {
	client := clientOf(t, replica(50, nil))
	cancellable, cancel := context.WithCancel(background)
	defer cancel()
	check := func(ctx context.Context, end func(), want error) {
		var errs []error
		for _, err := range client.Subscribe(ctx, "a/b", FromBeginning) {
			end()
			errs = append(errs, err)
		}
		if len(errs) != 2 || errs[0] != nil || !errors.Is(errs[1], want) {
			t.Errorf("got %v, want one event and %v", errs, want)
		}
	}
	check(cancellable, cancel, context.Canceled)
	check(background, client.Close, ErrClosed)
}

func TestALoopMayWaitForAnotherOnTheSameSocket(t *testing.T) {
	const events = 300
	client := clientOf(t, replica(events, nil))
	readAll := func(topic string, atFirst func()) {
		var seq int64
		for frame, err := range client.Subscribe(background, topic, FromBeginning) {
			if seq++; err != nil || frame.Seq != seq {
				t.Fatalf("%s: got %d and %v in place of %d", topic, frame.Seq, err, seq)
			}
			if seq == 1 {
				atFirst()
			} else if seq == events {
				break
			}
		}
	}
	readAll("a/outer", func() { readAll("a/inner", func() {}) })
}

func TestAContextThatEndsLeavesAPublishInDoubtOnlyOnceItIsQueued(t *testing.T) {
	ctx, cancel := context.WithCancel(background)
	mayAnswer := make(chan struct{})
	defer close(mayAnswer)
	client := clientOf(t, func(w http.ResponseWriter, _ *http.Request) {
		cancel()
		<-mayAnswer
		http.Error(w, `{"error":"forbidden"}`, http.StatusForbidden)
	})
	if _, err := client.Publish(ctx, "a/b", 1); !errors.Is(err, ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) {
		t.Error("during the call:", err)
	}
	if _, err := client.Publish(ctx, "a/b", 2); err != context.Canceled {
		t.Error("before the call:", err)
	}
}

func TestCloseWaitsForPendingEventsAndRefusesNewOnes(t *testing.T) {
	client := clientOf(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `[{"topic":"a/b","seq":1,"cursor":"e-1"}]`)
	})
	result := client.Submit("a/b", 1)
	client.Close()
	if result.receipt.Seq != 1 {
		t.Error("Close did not wait:", result.err)
	}
	if _, err := client.Publish(background, "a/b", 2); !errors.Is(err, ErrClosed) {
		t.Error(err)
	}
}

func TestMistakesAreRefusedBeforeAnythingIsSent(t *testing.T) {
	client := clientOf(t, func(http.ResponseWriter, *http.Request) { t.Error("something was sent") })
	for _, result := range []*Result{
		client.Submit("a/b", func() {}),
		client.Submit("a/\xff", 1),
		client.Submit("a/b", 1, WithKey("\xff")),
	} {
		if _, err := result.Wait(background); err == nil {
			t.Error("an event was accepted")
		}
	}
	for _, err := range client.Watch(background, "a/b", 250) {
		if !strings.Contains(fmt.Sprint(err), "250*time.Millisecond") {
			t.Error(err)
		}
	}
	good := []string{"http://127.0.0.1:1"}
	for _, config := range []Config{
		{},
		{Addresses: []string{"127.0.0.1:1"}},
		{Addresses: good, Homes: map[string][]string{"eu": {}}},
		{Addresses: good, Token: "Bearer a.b.c"},
		{Addresses: good, PublishTimeout: 60},
		{Addresses: good, PublishTimeout: 5 * time.Minute},
	} {
		if _, err := NewClient(config); err == nil {
			t.Errorf("%+v was accepted", config)
		}
	}
}
