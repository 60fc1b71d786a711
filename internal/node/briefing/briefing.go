// Package briefing lets a new agent join its cluster while the store is down. Its `kedge run` tells it what it would have read there.
// The agent asks in its log, and is answered on its input. Since srun encrypts neither, the question has a key for the answer.
package briefing

import (
	"context"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/hex"
	"encoding/json"
	"log/slog"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/store"
)

const (
	// askEvery is also how long an agent tries the store first.
	askEvery     = 2 * time.Second
	answerPrefix = "briefing "
)

var kem, kdf, aead = hpke.DHKEM(ecdh.X25519()), hpke.HKDFSHA256(), hpke.AES256GCM()

// Briefing has the cluster's secret.
type Briefing struct {
	setup.Origin
	Credentials  creds.Portable
	Epoch, Nonce uint64
	Addresses    []string // where its leader may be
}

// Read returns a briefing with no epoch, of a store that agents serve.
func Read(ctx context.Context, st store.Store) (b Briefing, err error) {
	credentials, err := creds.Load(ctx, st)
	if err != nil {
		return b, err
	}
	if b.Location, err = st.Location(ctx); err != nil {
		return b, err
	}
	if b.Identity, err = creds.Identity(ctx, st, credentials); err != nil {
		return b, err
	}
	b.Way = st.Properties().Way
	b.Credentials, err = creds.Pack(credentials)
	return b, err
}

// Answer returns the line for an agent that has logged key as "briefing_key".
func (b Briefing) Answer(key string) (string, error) {
	raw, err := hex.DecodeString(key)
	if err != nil {
		return "", err
	}
	public, err := kem.NewPublicKey(raw)
	if err != nil {
		return "", err
	}
	text, err := json.Marshal(b)
	if err != nil {
		return "", err
	}
	sealed, err := hpke.Seal(public, kdf, aead, nil, text)
	return answerPrefix + hex.EncodeToString(sealed), err
}

// Asker is the agent's end.
type Asker struct {
	key     hpke.PrivateKey
	answers chan Briefing
}

// NewAsker makes a key for one agent's life.
func NewAsker() (*Asker, error) {
	key, err := kem.GenerateKey()
	return &Asker{key, make(chan Briefing, 1)}, err
}

// Ask returns nil if ctx ends first.
func (a *Asker) Ask(ctx context.Context, log *slog.Logger) *Briefing {
	for {
		select {
		case <-ctx.Done():
			return nil
		case b := <-a.answers:
			return &b
		case <-time.After(askEvery):
			log.Info("asking kedge run for the way to the cluster", "briefing_key", hex.EncodeToString(a.key.PublicKey().Bytes()))
		}
	}
}

// Hear reports whether a line of the agent's input is an answer. One that it cannot open is asked for again.
func (a *Asker) Hear(line string) bool {
	answer, is := strings.CutPrefix(line, answerPrefix)
	if !is || a == nil {
		return is
	}
	var b Briefing
	sealed, _ := hex.DecodeString(answer) // it then fails to open
	if text, err := hpke.Open(a.key, kdf, aead, nil, sealed); err == nil && json.Unmarshal(text, &b) == nil {
		select {
		case a.answers <- b:
		default:
		}
	}
	return true
}
