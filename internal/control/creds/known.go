package creds

import (
	"context"
	"encoding/pem"
	"errors"
	"io/fs"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// KnownIdentity is Identity for one who only reads a store that has been used. It is empty if the store has lost it.
func KnownIdentity(ctx context.Context, s store.Store, entry *pb.Ledger) ([]byte, error) {
	if len(entry.Identity) > 0 {
		return entry.Identity, nil
	}
	file, err := s.Get(ctx, identityKey) // a log that was rebuilt lacks it until the next agents
	if block, _ := pem.Decode(file); block != nil && signsItself(block.Bytes) {
		return block.Bytes, nil
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return nil, err
}
