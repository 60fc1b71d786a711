package setup

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/store"
)

// CheckOrphans lets no job go on without work that this node has filed under another name than origin's.
// homes are the node's other directories that have copies, each with whether some were not drained.
func CheckOrphans(ctx context.Context, st store.Store, origin Origin, homes map[string]bool) error {
	if len(homes) == 0 {
		return nil
	}
	log, _, err := ledger.LastGood(ctx, st)
	if err != nil {
		return err
	}
	return CheckOrphansBy(ctx, st, log, origin, homes)
}

// CheckOrphansBy is CheckOrphans for a caller that has the log's newest entry. It needs no roster.
func CheckOrphansBy(ctx context.Context, st store.Store, log *pb.Ledger, origin Origin, homes map[string]bool) (err error) {
	saved := ledger.HasSaved(log)
	if !saved && len(homes) > 0 {
		if saved, err = ledger.HasJobMark(ctx, st); err != nil {
			return err
		}
	}
	const rename = "rename it to store-%s on each node, after moving away any directory of that name; if not, delete it or move it out of --dir"
	listed := sync.OnceValue(func() (records []*pb.Record) {
		for _, d := range log.Durable {
			if r, _ := ledger.FindManifest(ctx, st, d); r != nil && !d.Lost && !d.PassedOver { // one that cannot be read stands in for none
				records = append(records, r)
			}
		}
		return records
	})
	for _, home := range slices.Sorted(maps.Keys(homes)) {
		switch theirs := OriginOf(home); {
		case !saved:
			if homes[home] && theirs.Location == origin.Location {
				return origin.hasEarlier(home)
			}
		case bytes.Equal(theirs.Identity, origin.Identity):
			if slices.ContainsFunc(RecordsIn(home), func(r *pb.Record) bool { return theirs.awaits(log, listed, r) }) && theirs.isGone(ctx, st, log, origin.Location) {
				return errcode.New(errcode.Invalid, "the store %s was at %s, and %s has checkpoints that had yet to reach it. "+
					"If this store is only a copy, drain the original first, or give another --dir. If the job is to go on from that directory, "+
					rename, origin.Location, theirs.Location, home, origin.Name())
			}
		case homes[home] && creds.IsMakeshift(origin.Identity) && (theirs.Location == origin.Location || theirs.Location == ""): // release 0.3.0 noted none
			return errcode.New(errcode.Invalid, "the store %s has lost its identity, and %s may have later work of its job. If that is this job's, "+
				rename, origin.Location, home, origin.Name())
		case homes[home] && theirs.Location == origin.Location && len(log.ArchiveOf) > 0:
			if remade, err := mayBeRemade(ctx, st, log, RecordsIn(home)); err != nil {
				return err
			} else if remade {
				return origin.hasEarlier(home)
			}
		}
	}
	return nil
}

// mayBeRemade reports whether a store that `kedge archive` has filled may stand for the one whose records these are.
// Once its own job has saved, that takes an epoch in common, so that the leftovers of some trial do not stop it weeks later.
func mayBeRemade(ctx context.Context, st store.Store, log *pb.Ledger, records []*pb.Record) (bool, error) {
	shared := func(e *pb.Epoch) bool {
		return e.Nonce != 0 && slices.ContainsFunc(log.Epochs, func(own *pb.Epoch) bool { return own.Nonce == e.Nonce })
	}
	if ledger.IsArchive(log) || slices.ContainsFunc(records, func(r *pb.Record) bool { return slices.ContainsFunc(r.Ancestry, shared) }) {
		return true, nil
	}
	note, err := ledger.FindArchiveNote(ctx, st)
	return note != nil && log.Floor < ledger.BaseID(note.Epoch), err
}

func (o Origin) hasEarlier(home string) error {
	return errcode.New(errcode.Invalid, "this node has copies for an earlier store at %s, which may be the only ones of that job's last checkpoint. "+
		"To go on with that job, mount its store or put it back; if it is gone, move the new store away and run `kedge recover --from` on %s. "+
		"If that job is over, or you give that work up, delete that directory on each node", o.Location, home)
}

// IsSeen reports whether this machine finds a store with o's identity in the directory that o names.
func (o Origin) IsSeen(ctx context.Context) bool {
	return store.IsPath(o.Location) && o.logAt(ctx, store.Open, o.Location) != nil
}

// awaits reports whether a record is of log's job, and the store may be owed it: as later work, as a pin, or by its rule.
func (o Origin) awaits(log *pb.Ledger, listed func() []*pb.Record, r *pb.Record) bool {
	// A backup lists none of the later epochs. Any others are those of a copy, which has the same identity.
	own := slices.ContainsFunc(log.Epochs, func(e *pb.Epoch) bool { return e.Nonce == r.EpochNonce }) || log.Location == o.Location || r.Id < log.Recovered.GetBefore()
	pinned := slices.Contains(log.Pins, r.Id) || r.Pin && !slices.Contains(log.Unpinned, r.Id)
	ruled := func(t retention.Term) bool { return t.Steps > 0 && leavesRoom(t, listed(), r) }
	return own && r.Id > log.ResetAt && (r.Id > log.Floor || !ledger.Lists(log, r.Id) && (pinned || slices.ContainsFunc(retention.Stored(log.KeepRule).Terms, ruled)))
}

// leavesRoom reports whether a term could name r beside the listed ones.
func leavesRoom(t retention.Term, listed []*pb.Record, r *pb.Record) bool {
	own, later := t.Period(r.ClockMs, r.Step), map[int64]bool{}
	for _, other := range listed {
		if period := t.Period(other.ClockMs, other.Step); period == own && other.Id < r.Id {
			return false
		} else if period != own && other.Id > r.Id {
			later[period] = true
		}
	}
	return len(later) < t.Count
}

// isGone tells a store that has moved from one that was copied, whose original keeps the nodes' copies.
// The store is now at here. An original that cannot be seen may be gone.
func (o Origin) isGone(ctx context.Context, now store.Store, log *pb.Ledger, here string) bool {
	switch beside := now.Properties().Beside; {
	case store.SameName(o.Location, here): // a link was left at the old place
		return true
	case store.IsPath(o.Location):
		return o.logAt(ctx, store.Open, o.Location) == nil
	case beside != nil && o.logAt(ctx, beside, o.Location) != nil:
		return false
	}
	// The old way may lead to this very store, through a gateway or another address. Only logs that differ rule that out.
	original := o.logAt(ctx, store.OpenByWay, o.Way)
	if original == nil || original.Number < log.Number {
		return original == nil
	}
	own, err := ledger.ReadEntry(ctx, now, original.Number)
	return !errors.Is(err, fs.ErrNotExist) && (err != nil || own.Nonce == original.Nonce)
}

// logAt returns nil unless a store with o's identity is seen at that place.
func (o Origin) logAt(ctx context.Context, open func(string) (store.Store, error), place string) *pb.Ledger {
	st, err := open(place)
	if err != nil {
		return nil
	}
	defer st.Close()
	ctx, cancel := context.WithTimeout(ctx, originalWithin)
	defer cancel()
	if log, _, _ := ledger.LastGood(ctx, st); bytes.Equal(log.GetIdentity(), o.Identity) {
		return log
	}
	return nil
}

// originalWithin bounds the look at a store's old place, whose file system may be why it has moved.
const originalWithin = 30 * time.Second

// RecordsIn returns the commit records in a node's directory for a store.
func RecordsIn(home string) (records []*pb.Record) {
	files := os.DirFS(home)
	names, _ := fs.Glob(files, "records/records/*.record")
	for _, name := range names {
		record := &pb.Record{}
		if data, err := fs.ReadFile(files, name); err == nil && ledger.Decode(data, record) == nil {
			records = append(records, record)
		}
	}
	return records
}
