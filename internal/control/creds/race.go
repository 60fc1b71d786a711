package creds

import (
	"bytes"
	"context"
	"crypto/tls"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
)

// CheckRace is for an agent of a new store, after Ensure. It takes a few seconds, and fails if the credentials change meanwhile.
// All the agents have just raced to create them, which tries what no probe on one machine can: that only one of them may win.
func CheckRace(ctx context.Context, s store.Store, ours *tls.Config) error {
	for wait := time.Second; wait <= 4*time.Second && sleep(ctx, wait) == nil; wait *= 2 {
		if stored, err := Load(ctx, s); err == nil && !bytes.Equal(stored.Certificates[0].Certificate[0], ours.Certificates[0].Certificate[0]) {
			key, _, _ := vaultOf(s).stored(ours.Certificates[0])
			return errcode.New(errcode.Invalid, "%s was created twice in the store. Unless you have just replaced the store, its hard links or conditional writes are not exclusive "+
				"between nodes, so two leaders could both write there: %s", key, s.Properties().Otherwise)
		}
	}
	return nil
}
