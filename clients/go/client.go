// Package lantern publishes and subscribes to a Lantern cluster.
//
// A subscription gets each event once and in order, across reconnects, or is told that it cannot.
// A publish that fails is not stored, unless its error is [ErrOutcomeUnknown].
package lantern

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"time"
)

// Keys last 5 minutes, and the last attempt needs time to arrive.
const longestPublishTimeout = 4 * time.Minute

// Config says how a [Client] reaches its cluster. Only Addresses is required.
type Config struct {
	// Addresses are replicas or their load balancers, such as "https://example.com".
	// All count as equal.
	Addresses []string
	// Homes gives other addresses to the homes that stay in some regions.
	Homes map[string][]string
	// Token is a fixed JWT. Leave it and TokenFunc out if auth is off.
	Token string
	// TokenFunc gives a fresh JWT. It is called again before each one expires, and on a refusal.
	TokenFunc func(context.Context) (string, error)
	// TLS is for a private certificate authority.
	TLS *tls.Config
	// PublishTimeout is how long an event is retried: by default a minute, and at most four.
	// Keep it 10 s below the cluster's retention.
	PublishTimeout time.Duration
	// MaxPendingBytes is the most unacknowledged data to hold: by default 32 MiB.
	// Past it, events fail with [ErrQueueFull].
	MaxPendingBytes int
	// OnError hears of trouble that subscriptions are working around. The default logs a warning
	// with [slog]. Each socket's goroutine calls it, so it must not block.
	OnError func(error)
	// OnStatus hears how far the replica is behind each home. It is called as OnError is.
	OnStatus func(Status)
}

// A Client publishes and subscribes. Make one, and share it between goroutines.
type Client struct {
	publisher  *publisher
	subscriber *subscriber
}

// NewClient checks the config. It connects to nothing until the client is first used.
func NewClient(config Config) (*Client, error) {
	config.PublishTimeout = cmp.Or(config.PublishTimeout, time.Minute)
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, 32<<20)
	if config.PublishTimeout < time.Millisecond || config.PublishTimeout > longestPublishTimeout {
		return nil, errors.New("lantern: PublishTimeout must be from a millisecond to 4 minutes")
	}
	if config.MaxPendingBytes < 0 {
		return nil, errors.New("lantern: MaxPendingBytes is negative")
	}
	if config.OnError == nil {
		config.OnError = func(err error) { slog.Warn(err.Error()) }
	}
	if config.OnStatus == nil {
		config.OnStatus = func(Status) {}
	}
	if config.TLS = config.TLS.Clone(); config.TLS != nil {
		config.TLS.NextProtos = nil // An http.Client that shares it may have added HTTP/2.
	}
	directory, err := newDirectory(config.Addresses, config.Homes)
	if err != nil {
		return nil, err
	}
	tokens, err := newTokens(config.Token, config.TokenFunc)
	if err != nil {
		return nil, err
	}
	return &Client{newPublisher(config, directory, tokens), newSubscriber(config, directory, tokens)}, nil
}

// Close ends every subscription with [ErrClosed], refuses new events, and waits for pending ones.
// Pending events die with the process, so close the client before you exit.
func (c *Client) Close() {
	c.subscriber.close()
	c.publisher.close()
}
