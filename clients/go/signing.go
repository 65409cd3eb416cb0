package lantern

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"time"
)

// Grants are what a token allows. Each list holds patterns, such as "lisbon/acme/*".
type Grants struct {
	Subscribe []string `json:"subscribe,omitempty"`
	Publish   []string `json:"publish,omitempty"`
	Reset     []string `json:"reset,omitempty"`
	Presence  []string `json:"presence,omitempty"`
	Info      any      `json:"info,omitempty"` // What rosters show beside the user: up to 128 bytes.
	Revoke    bool     `json:"revoke,omitempty"`
	Admin     bool     `json:"admin,omitempty"`
	Limits    *Limits  `json:"limits,omitempty"`
}

// Limits cap a token's user in each process. A field that is zero sets no limit.
type Limits struct {
	EventsPerSecond int `json:"events_per_s,omitempty"`
	BytesPerSecond  int `json:"bytes_per_s,omitempty"`
	Topics          int `json:"topics,omitempty"`
}

// Claims are the content of a token. One with neither Subject nor ID cannot be revoked.
type Claims struct {
	Grants   Grants        `json:"lantern"`
	Subject  string        `json:"sub,omitempty"`
	ID       string        `json:"jti,omitempty"`
	Audience []string      `json:"aud,omitempty"`
	Issuer   string        `json:"iss,omitempty"`
	TTL      time.Duration `json:"-"` // The default is 15 minutes.
	KeyID    string        `json:"-"` // Names the key, for a cluster that reads a key set.
}

// A SigningKey is the content of the cluster's hmac_secret_file for HS256, or a private key for
// RS256 or ES256.
type SigningKey interface {
	[]byte | *rsa.PrivateKey | *ecdsa.PrivateKey
}

// MakeToken signs a JWT.
func MakeToken[K SigningKey](key K, claims Claims) (string, error) {
	switch key := any(key).(type) {
	case *rsa.PrivateKey:
		return claims.signed("RS256", func(body []byte) ([]byte, error) {
			digest := sha256.Sum256(body)
			return key.Sign(rand.Reader, digest[:], crypto.SHA256)
		})
	case *ecdsa.PrivateKey:
		return claims.signed("ES256", func(body []byte) ([]byte, error) { return signES256(key, body) })
	default:
		return claims.signed("HS256", func(body []byte) ([]byte, error) { return signHS256(key.([]byte), body) })
	}
}

func (c Claims) signed(algorithm string, sign func([]byte) ([]byte, error)) (string, error) {
	now, ttl := time.Now(), cmp.Or(c.TTL, 15*time.Minute)
	if ttl < time.Second {
		return "", errors.New("lantern: TTL is under a second; write it as 15*time.Minute, say")
	}
	fields := map[string]string{"alg": algorithm, "typ": "JWT"}
	if c.KeyID != "" {
		fields["kid"] = c.KeyID
	}
	header, _ := json.Marshal(fields)
	payload, err := appendJSON(nil, struct {
		Claims
		IssuedAt  int64 `json:"iat"`
		ExpiresAt int64 `json:"exp"`
	}{c, now.Unix(), now.Add(ttl).Unix()})
	if err != nil {
		return "", fmt.Errorf("lantern: Info: %w", err)
	}
	encode := base64.RawURLEncoding.EncodeToString
	body := encode(header) + "." + encode(payload)
	signature, err := sign([]byte(body))
	if err != nil {
		return "", fmt.Errorf("lantern: %w", err)
	}
	return body + "." + encode(signature), nil
}

var windowsLine = regexp.MustCompile(`^[ -~]*\r\n$`)

func signHS256(secret, body []byte) ([]byte, error) {
	// The server reads its file in the same way: only text can have a line ending from Windows.
	if windowsLine.Match(secret) {
		secret = secret[:len(secret)-2]
	}
	secret = bytes.TrimSuffix(secret, []byte("\n"))
	if len(secret) < 32 {
		return nil, errors.New("the key is under 32 bytes; pass the key file's content, not its name")
	}
	if bytes.Contains(secret, []byte("-----BEGIN ")) {
		return nil, errors.New("the key is in PEM; parse it with crypto/x509, and pass the private key")
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write(body)
	return mac.Sum(nil), nil
}

func signES256(key *ecdsa.PrivateKey, body []byte) ([]byte, error) {
	if key.Curve != elliptic.P256() {
		return nil, errors.New("ES256 needs a key on the curve P-256")
	}
	digest := sha256.Sum256(body)
	r, s, err := ecdsa.Sign(rand.Reader, key, digest[:])
	if err != nil {
		return nil, err
	}
	return append(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32))...), nil
}
