package lantern

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gorilla/websocket"
)

const (
	topicsPerConnection = 1_000
	maxConnections      = 100
)

// A subscriber spreads a client's streams over connections, and holds what those share.
type subscriber struct {
	directory directory
	tokens    *tokens
	dialer    websocket.Dialer
	onError   func(error)
	statuses  *statuses
	ctx       context.Context
	cancel    context.CancelCauseFunc

	mu          sync.Mutex // It is taken before any connection's lock.
	connections []*connection

	sealsMu sync.Mutex
	seals   map[string]string // Each home's signed word of how far it had come.
}

func newSubscriber(config Config, directory directory, tokens *tokens) *subscriber {
	s := &subscriber{
		directory: directory,
		tokens:    tokens,
		onError:   config.OnError,
		statuses:  newStatuses(config.OnStatus),
		seals:     map[string]string{},
		dialer: websocket.Dialer{
			Proxy:            http.ProxyFromEnvironment,
			TLSClientConfig:  config.TLS,
			HandshakeTimeout: 10 * time.Second,
			ReadBufferSize:   64 << 10,
		},
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	return s
}

// A socket has one stream of a topic, so a second reader of it takes another socket.
func (s *subscriber) attach(st *stream) (*connection, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	urls := s.directory.urlsOf(homeOf(st.request.Topic))
	for _, conn := range s.connections {
		if slices.Equal(conn.urls, urls) && conn.tryAdd(st) {
			return conn, nil
		}
	}
	if len(s.connections) == maxConnections {
		return nil, errorf(ErrTooManyTopics, "this client has 100 sockets; let a topic's readers share a subscription")
	}
	ctx, stop := context.WithCancel(s.ctx)
	conn := &connection{shared: s, urls: urls, stop: stop, streams: map[string]*stream{st.request.Topic: st}}
	s.connections = append(s.connections, conn)
	go conn.run(ctx)
	return conn, nil
}

func (s *subscriber) detach(conn *connection, st *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if left := conn.remove(st); left == 0 {
		conn.stop()
		s.connections = slices.DeleteFunc(s.connections, func(c *connection) bool { return c == conn })
	}
}

func (s *subscriber) close() { s.cancel(errClientClosed) }

// ended says why a loop with this context must stop, if it must.
func (s *subscriber) ended(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	default:
		return nil
	}
}

func (s *subscriber) keepSeal(home, seal string) {
	s.sealsMu.Lock()
	defer s.sealsMu.Unlock()
	s.seals[home] = seal
}

// sealsFor lists the seals of the homes that these addresses serve.
func (s *subscriber) sealsFor(urls []string) string {
	s.sealsMu.Lock()
	defer s.sealsMu.Unlock()
	served := maps.Clone(s.seals)
	maps.DeleteFunc(served, func(home, _ string) bool { return !slices.Equal(s.directory.urlsOf(home), urls) })
	return strings.Join(slices.Sorted(maps.Values(served)), ",")
}
