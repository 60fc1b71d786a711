package epoch

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/timesheet"
	"halyard.example/kedge/internal/store"
)

func (w *Watcher) claim(ctx context.Context, now time.Time) (View, error) {
	var claim *pb.Ledger
	err := briefly(ctx, func(ctx context.Context) (err error) {
		if claim, err = nextClaim(ctx, w.Store, w.entry, numbering{now: now}, w.Rand); err != nil {
			return err
		}
		w.keepDonors(claim)
		claim.Keeping = w.keeping(claim)
		claim.Claimant, claim.Allocation, claim.Vacant = w.Hello.ControlAddress, w.Hello.Allocation, false
		claim.Identity, claim.Machine = w.Identity, w.Machine
		if claim.Location != w.location {
			claim.Location, claim.Roster, claim.Handover = w.location, nil, nil
		}
		if err := ledger.ReserveForEpoch(ctx, w.Store, claim); err != nil {
			return err
		}
		return appendClaim(ctx, w.Store, claim)
	})
	var cat catalog.Catalog
	if err == nil {
		// Hundreds of pins take long to read, so only the winner reads them, and it keeps the lease meanwhile.
		var beats uint64
		spare := catalog.NewSpare(w.SpareBundles)
		cat, err = load(ctx, w.Store, claim, func(uint64) bool { return true }, &spare, func(ctx context.Context) error {
			beats++
			return ledger.Renew(ctx, w.Store, claim, &pb.Lease{Beat: beats, Addresses: []string{claim.Claimant}})
		})
	}
	if errors.Is(err, ledger.ErrFenced) {
		return View{}, nil
	} else if err != nil {
		return View{}, err
	}
	return View{Entry: claim, Addresses: []string{claim.Claimant}, Claimed: cat}, nil
}

// nextClaim returns the claim that follows entry, unless entry does not match the store's data.
func nextClaim(ctx context.Context, st store.Store, entry *pb.Ledger, how numbering, random *rand.Rand) (*pb.Ledger, error) {
	var claim *pb.Ledger
	var err error
	unread := together(st, func() error {
		err = ledger.Match(ctx, st, entry)
		return err
	}, func() (err error) {
		claim, err = successor(ctx, st, entry, entry.Number+1, how, random)
		return err
	})
	if errcode.CodeOf(err) == errcode.Unsafe {
		if top, unread := ledger.Top(ctx, st); unread != nil {
			return nil, unread
		} else if top != entry.Number {
			return nil, ledger.ErrFenced // a leader is at work, and the data has moved on with its log
		}
	}
	if err := cmp.Or(err, unread); err != nil {
		return nil, err
	}
	return claim, takeOldPinNotes(ctx, st, claim)
}

// successor returns a vacant claim that follows entry. Any entry between the two may have been a
// claim as well, and a log that is out of date may not know of every epoch, whose IDs must not come again.
func successor(ctx context.Context, st store.Store, entry *pb.Ledger, number uint64, how numbering, random *rand.Rand) (*pb.Ledger, error) {
	var last uint64
	var lease *pb.Lease
	if err := together(st, func() (err error) {
		last, err = lastIDIn(ctx, st)
		return err
	}, func() error {
		lease, _ = ledger.ReadLease(ctx, st, entry) // without it, the entry's own timesheet will do
		return nil
	}); err != nil {
		return nil, err
	}
	claim := proto.CloneOf(entry)
	if lease.GetEnded() {
		claim.Keeping = nil
	}
	claim.Timesheet = timesheet.Newest(entry, lease)
	catalog.ListOldEpochs(claim)
	catalog.EndEpoch(claim, number-1)
	if unused := entry.Number == 0 && last < ledger.BaseID(1); unused && !how.rebuilt {
		catalog.BeginEpochs(claim)
	}
	for n := entry.Number + 1; n <= number; n++ {
		claim.Claims = append(claim.Claims, n)
		claim.Epoch = ledger.EpochAbove(ledger.LastID(claim.Epoch))
	}
	claim.Epoch = max(claim.Epoch, ledger.EpochAbove(max(how.aboveID, last, entry.Floor)), epochAt(how.now))
	claim.Number, claim.Nonce, claim.Claimant, claim.Vacant = number, random.Uint64(), "", true
	if own := catalog.ListEpoch(claim); !how.now.IsZero() {
		own.AfterUnixMs = how.now.UnixMilli()
	}
	return claim, checkClock(ctx, st, entry, how.now, claim.Nonce)
}

func appendClaim(ctx context.Context, st store.Store, claim *pb.Ledger) error {
	if err := ledger.Append(ctx, st, claim); err != nil {
		return err
	}
	// A claimant that slept can find its number free only because the log was compacted.
	top, err := ledger.Top(ctx, st)
	if err != nil {
		return err
	} else if top != claim.Number {
		return ledger.ErrFenced
	}
	deleteOldPinNotes(ctx, st, claim)
	return nil
}

// Vacate ends the epoch own, so that the next one's IDs are above aboveID. It fails with ledger.ErrFenced once that is done.
func Vacate(ctx context.Context, st store.Store, own, aboveID uint64) error {
	return vacate(ctx, st, own, aboveID, func(*pb.Ledger) {})
}

func vacate(ctx context.Context, st store.Store, own, aboveID uint64, amend func(claim *pb.Ledger)) error {
	entry, err := ledger.Read(ctx, st)
	if err != nil {
		return err
	} else if entry.Epoch != own {
		return ledger.ErrFenced
	}
	claim, err := successor(ctx, st, entry, entry.Number+1, numbering{aboveID: aboveID}, newRand())
	if err != nil {
		return err
	}
	amend(claim)
	if err := appendClaim(ctx, st, claim); errors.Is(err, ledger.ErrFenced) {
		return vacate(ctx, st, own, aboveID, amend) // the number may have gone to the epoch's own next entry
	} else if err != nil {
		return err
	}
	return ledger.ErrFenced
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// load returns the catalog with which claim's epoch starts. It calls beat, if set, after every few manifests.
// It does not wait long for the old manifests that glances picks. If spare is set, the old records that do not fit in it are summarized as they are read.
func load(ctx context.Context, st store.Store, claim *pb.Ledger, glances func(id uint64) bool, spare *catalog.Spare, beat func(context.Context) error) (cat catalog.Catalog, err error) {
	manifests := map[uint64]*pb.Record{}
	var last *pb.Record
	if err := readManifests(ctx, st, claim, glances, beat, func(d *pb.DurableEntry, record *pb.Record) {
		if record == nil {
			return
		}
		catalog.Share(record, last)
		manifests[d.Id], last = record, record
		if old := d.Id < claim.Floor && !d.Lost && len(d.Bad) == 0; old && spare != nil && !spare.Fits(record) {
			manifests[d.Id] = catalog.Summary(record)
		}
	}); err != nil {
		return cat, err
	}
	cat = catalog.New(claim, manifests)
	for i, d := range claim.Durable {
		if k := cat.Checkpoints[i]; catalog.Unread(k) && !d.Lost && d.Id < claim.Floor && glances(d.Id) {
			k.Health.Unsearched = true // see catalog.Glanced
		}
	}
	for _, u := range claim.Unfinished {
		if err := briefly(ctx, func(ctx context.Context) error { return adoptFinished(ctx, st, cat, u) }); err != nil {
			return cat, err
		}
	}
	return cat, nil
}

// adoptFinished takes in a drain that lacks only its log entry. The store may have its only copy.
func adoptFinished(ctx context.Context, st store.Store, cat catalog.Catalog, u *pb.Unfinished) error {
	record, err := ledger.FindManifest(ctx, st, &pb.DurableEntry{Id: u.Id, Dir: u.Dir})
	if record == nil && err == nil {
		return noteHalfDrained(ctx, st, cat, u)
	} else if record == nil || !cat.Adoptable(record) {
		return err
	}
	if spoiled, err := ledger.SpoiledBundles(ctx, st, u.Dir, record); err != nil || len(spoiled) > 0 {
		return err
	}
	resumed := &pb.Upkeep_Resumed{Id: u.Id}
	for position := range record.Bundles {
		resumed.Positions = append(resumed.Positions, uint32(position))
	}
	cat.Apply(&pb.Entry{Op: &pb.Entry_Adopt{Adopt: record}})
	// It may never have had a second domain. A rollback that the log lacks goes on from where it was, and so takes effect as a whole.
	k := cat.Find(u.Id)
	pending := catalog.IsRollback(k) && !k.PassedOver && !cat.RolledBack(u.Id)
	cat.Apply(&pb.Entry{Op: &pb.Entry_ViaStore_{ViaStore: &pb.Entry_ViaStore{Id: u.Id, Lone: pending}}})
	cat.Apply(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Resumed_{Resumed: resumed}}))
	return nil
}

// noteHalfDrained leaves the record of an unfinished drain for the leader, in case the nodes have the rest of its bundles.
func noteHalfDrained(ctx context.Context, st store.Store, cat catalog.Catalog, u *pb.Unfinished) error {
	record, err := ledger.FindEarlyRecord(ctx, st, u)
	if record == nil {
		return err
	}
	found, err := ledger.FindBundles(ctx, st, u.Dir, record)
	cat.HalfDrained = append(cat.HalfDrained, &pb.HalfDrained{Record: record, Found: found})
	return err
}

// briefly bounds the silence of the store during a few operations.
func briefly(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := store.WhileMoving(ctx, timing.StoreWork)
	defer cancel()
	return work(ctx)
}

// together runs reads side by side. None may depend on another.
func together(st store.Store, reads ...func() error) error {
	return store.Each(st, len(reads), func(i int) error { return reads[i]() })
}

// readManifests reads those that claim lists, many at a time, and passes them to take, the newest first. It calls beat, if set, between two batches, and during a slow one.
func readManifests(ctx context.Context, st store.Store, claim *pb.Ledger, glances func(id uint64) bool, beat func(context.Context) error, take func(*pb.DurableEntry, *pb.Record)) error {
	left := slices.Clone(claim.Durable)
	slices.Reverse(left)
	for bundles := 0; len(left) > 0; {
		batch := left[:min(len(left), ledger.CheckpointsAtOnce(bundles))]
		records := make([]*pb.Record, len(batch))
		stop := keepBeating(ctx, st, beat)
		err := store.Each(st, len(batch), func(i int) error {
			return briefly(ctx, func(ctx context.Context) (err error) {
				find := ledger.FindListed
				if glances(batch[i].Id) {
					find = ledger.GlanceAtListed
				}
				records[i], err = find(ctx, st, claim, batch[i])
				return err
			})
		})
		stop()
		if left = left[len(batch):]; err == nil && beat != nil && len(left) > 0 {
			err = briefly(ctx, beat)
		}
		if err != nil {
			return err
		}
		for i, d := range batch {
			bundles = max(bundles, len(records[i].GetBundles()))
			take(d, records[i])
		}
	}
	return nil
}
