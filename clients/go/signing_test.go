package lantern

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"math/big"
	"strings"
	"testing"
)

func digestAndSignature[K SigningKey](t *testing.T, key K) ([]byte, []byte) {
	text, err := MakeToken(key, Claims{Grants: Grants{Limits: &Limits{EventsPerSecond: 7}}})
	if read, _ := parseToken(text); read.ExpiresAt-read.IssuedAt != 900 || read.Lantern.Limits.EventsPerSecond != 7 {
		t.Fatal(read, err)
	}
	dot := strings.LastIndex(text, ".")
	digest := sha256.Sum256([]byte(text[:dot]))
	signature, _ := base64.RawURLEncoding.DecodeString(text[dot+1:])
	return digest[:], signature
}

func TestPrivateKeysSignWhatTheirPublicKeysVerify(t *testing.T) {
	rsaKey, _ := rsa.GenerateKey(rand.Reader, 2048)
	digest, signature := digestAndSignature(t, rsaKey)
	if err := rsa.VerifyPKCS1v15(&rsaKey.PublicKey, crypto.SHA256, digest, signature); err != nil {
		t.Error(err)
	}
	ecKey, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	digest, signature = digestAndSignature(t, ecKey)
	if !ecdsa.Verify(&ecKey.PublicKey, digest, new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])) {
		t.Error("the ES256 signature is wrong")
	}
}

func TestASecretIsReadAsTheServerReadsItsFile(t *testing.T) {
	secret := strings.Repeat("s", 32)
	want, _ := signHS256([]byte(secret), nil)
	for _, ending := range []string{"\n", "\r\n"} {
		if got, err := signHS256([]byte(secret+ending), nil); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%q changes the key: %v", ending, err)
		}
	}
	for _, wrong := range []string{"jwt.key", "-----BEGIN PUBLIC KEY-----\n" + secret} {
		if _, err := MakeToken([]byte(wrong), Claims{}); err == nil {
			t.Errorf("%q was taken for a secret", wrong)
		}
	}
}
