package epoch

import (
	"context"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// Refound begins the log of a store that has lost all of it, from the identity and the commit records that one node has kept.
// It returns the newest of the job's own line, and makes that the floor, as if the purge had spared the log. So no restore takes
// an older copy that other nodes have kept, and the nodes that have this one write it again.
func Refound(ctx context.Context, st store.Store, identity []byte, records []*pb.Record) (*pb.Record, error) {
	newest, last := records[0], uint64(0)
	for _, record := range records {
		last = max(last, ledger.LastID(ledger.EpochOf(record)))
		if newest.Foreign && !record.Foreign || newest.Foreign == record.Foreign && record.Id > newest.Id {
			newest = record
		}
	}
	s := &salvage{st: st, entry: &pb.Ledger{Identity: identity, Job: newest.Job, Size: newest.Size, Floor: newest.Id}}
	floor, err := s.place(ctx, newest)
	if err == nil {
		err = s.relist(ctx, floor)
	}
	if err != nil {
		return nil, err
	}
	claim, err := successor(ctx, st, s.entry, 1, numbering{now: time.Now(), aboveID: last, rebuilt: true}, newRand())
	if err != nil {
		return nil, err
	}
	claim.Unheard, claim.Rebuilt, claim.RosterDoubted = true, true, claim.Epoch
	pinAll(claim, true)
	return newest, appendClaim(ctx, st, claim)
}

// place gives a record a manifest, beside whatever is left of its files.
func (s *salvage) place(ctx context.Context, record *pb.Record) (*pb.DurableEntry, error) {
	found, _, err := s.survey(ctx)
	if err != nil {
		return nil, err
	} else if i := slices.IndexFunc(found, func(d *pb.DurableEntry) bool { return d.Id == record.Id }); i >= 0 {
		if stored, err := ledger.FindManifest(ctx, s.st, found[i]); err != nil || stored != nil {
			return found[i], err
		}
	}
	drains, err := ledger.Drains(ctx, s.st)
	if err != nil {
		return nil, err
	}
	place := &pb.DurableEntry{Id: record.Id, Dir: ledger.Dir(record.Id, record.Id)}
	for _, d := range drains {
		if d.ID == record.Id {
			place.Dir = d.Dir
		}
	}
	return place, ledger.WriteManifest(ctx, s.st, place.Dir, record)
}
