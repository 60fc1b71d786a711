package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// LegsDir has a file for each leg that a job has finished, by the ID of its last checkpoint.
const LegsDir = "legs"

// LegKey names that file.
func LegKey(id uint64) string { return fmt.Sprint(LegsDir, "/", id) }

// openPrefix starts the name of the file for the leg that comes after an ID.
const openPrefix = "after-"

func openLegKey(after uint64) string { return fmt.Sprint(LegsDir, "/", openPrefix, after) }

// LegIDs returns the IDs with which a leg has finished, rising.
func LegIDs(ctx context.Context, st store.Store) ([]uint64, error) { return listLegs(ctx, st, "") }

// OpenLegIDs returns the IDs that have a record of the leg after them, rising.
func OpenLegIDs(ctx context.Context, st store.Store) ([]uint64, error) {
	return listLegs(ctx, st, openPrefix)
}

func listLegs(ctx context.Context, st store.Store, prefix string) (ids []uint64, err error) {
	names, err := st.List(ctx, LegsDir)
	for _, name := range names {
		digits, matches := strings.CutPrefix(name, prefix)
		if id, err := strconv.ParseUint(digits, 10, 64); matches && err == nil {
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

// FindOpenLeg returns the record of the leg that comes after a checkpoint or a reset, or nil. A damaged one reads as empty, so nothing saved so far counts for any leg.
func FindOpenLeg(ctx context.Context, st store.Store, after uint64) (none *pb.OpenLeg, _ error) {
	found := &pb.OpenLeg{}
	data, err := st.Get(ctx, openLegKey(after))
	if err == nil {
		err = Decode(data, found)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return none, nil
	} else if errors.Is(err, ErrDamaged) || errors.Is(err, store.ErrOversized) {
		return &pb.OpenLeg{}, nil
	}
	return found, err
}

// WriteOpenLeg stores that record.
func WriteOpenLeg(ctx context.Context, st store.Store, after uint64, open *pb.OpenLeg) error {
	return putSmall(ctx, st, openLegKey(after), Encode(open))
}
