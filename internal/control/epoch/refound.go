package epoch

import (
	"cmp"
	"context"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Refound begins the log of a store that has lost all of it, from the identity and the commit records that one node has kept.
// The entry says that the job has saved, so no restore takes it for new, whatever the nodes turn out to have.
func Refound(ctx context.Context, st store.Store, identity []byte, records []*pb.Record) error {
	entry := &pb.Ledger{Identity: identity}
	var last uint64
	for _, record := range slices.SortedFunc(slices.Values(records), func(a, b *pb.Record) int { return cmp.Compare(a.Id, b.Id) }) {
		if last = catalog.EpochOf(record.Id); !record.Foreign || entry.Job == "" {
			entry.Job, entry.Size = record.Job, record.Size
		}
	}
	claim, err := successor(ctx, st, entry, 1, last, newRand())
	if err != nil {
		return err
	}
	claim.Unheard, claim.Rebuilt, claim.RosterDoubted = true, true, claim.Epoch
	return appendClaim(ctx, st, claim)
}
