package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Each epoch has its own lease, so a leader that wakes late cannot overwrite a newer one.
func leaseKey(epoch uint64) string { return fmt.Sprintf("lease/%d", epoch) }

// Renew rewrites the lease of stored's epoch, unless that epoch is fenced.
func Renew(ctx context.Context, st store.Store, stored *pb.Ledger, lease *pb.Lease) error {
	if err := Check(ctx, st, stored); err != nil {
		return err
	}
	return st.Put(ctx, leaseKey(stored.Epoch), bytes.NewReader(Seal(lease)))
}

// ReadLease returns the lease of entry's epoch. While there is no good one, the
// agent that claimed the epoch is the only address known.
func ReadLease(ctx context.Context, st store.Store, entry *pb.Ledger) (*pb.Lease, error) {
	lease := &pb.Lease{}
	data, err := st.Get(ctx, leaseKey(entry.Epoch))
	if err == nil {
		err = Unseal(data, lease)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return &pb.Lease{Addresses: []string{entry.Claimant}}, nil
	}
	return lease, err
}
