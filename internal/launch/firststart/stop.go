package firststart

import (
	"bytes"
	"context"
	"encoding/json"
	"time"

	"halyard.example/kedge/internal/store"
)

// No `kedge files` lives as long as its launch, so its note cannot say when that ended. A `kedge run` that stops with no checkpoint says so in the store.

const stopKey = ".kedge-stopped"

type stop struct {
	Launcher string `json:"launcher"`
	UnixNs   int64  `json:"unix_ns"`
}

// RecordStop says that the launches of a `kedge run` have ended by now.
func RecordStop(ctx context.Context, st store.Store, launcher string) error {
	text, err := json.Marshal(stop{launcher, time.Now().UnixNano()})
	if err != nil {
		return err
	}
	return st.Put(ctx, stopKey, bytes.NewReader(text))
}

// HearStop extends a note's life to the stop of its `kedge run`. If the store does not say when that was, the writer of a change stays unknown.
func (n *Note) HearStop(ctx context.Context, st store.Store) {
	var s stop
	if text, err := st.Get(ctx, stopKey); err == nil && json.Unmarshal(text, &s) == nil && s.Launcher == n.Launcher {
		n.BeganNs, n.AliveNs = n.AliveNs, s.UnixNs
	}
}
