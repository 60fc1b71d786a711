package ledger

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// LegsDir has a file for each leg that a job has finished, by the ID of its last checkpoint.
const LegsDir = "legs"

// LegKey names that file.
func LegKey(id uint64) string { return fmt.Sprint(LegsDir, "/", id) }

// LegIDs returns the IDs that have one, rising.
func LegIDs(ctx context.Context, st store.Store) (ids []uint64, err error) {
	names, err := st.List(ctx, LegsDir)
	for _, name := range names {
		if id, err := strconv.ParseUint(name, 10, 64); err == nil {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids, err
}

// ReadLeg returns the record of the leg that ended with checkpoint id.
func ReadLeg(ctx context.Context, st store.Store, id uint64) (*pb.Leg, error) {
	leg := &pb.Leg{}
	data, err := st.Get(ctx, LegKey(id))
	if err != nil {
		return nil, err
	}
	return leg, Decode(data, leg)
}

// WriteLeg stores that record.
func WriteLeg(ctx context.Context, st store.Store, leg *pb.Leg) error {
	return putSmall(ctx, st, LegKey(leg.Id), Encode(leg))
}
