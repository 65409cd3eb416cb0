package lantern

import (
	"context"
	"testing"
	"time"
)

func TestAGoodTokenServesWhileItsRenewalHangs(t *testing.T) {
	held := &tokens{
		fetch:     func(ctx context.Context) (string, error) { <-ctx.Done(); return "", ctx.Err() },
		current:   token{text: "good"},
		expiresAt: time.Now().Add(time.Hour),
	}
	ctx, cancel := context.WithTimeout(context.Background(), tokenFuncTimeout/2)
	defer cancel()
	if got, err := held.get(ctx); err != nil || got.text != "good" {
		t.Fatalf("got %q, %v", got.text, err)
	}
}
