package epoch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// lookEvery is how often a Visitor reads a lease that it waits out.
const lookEvery = 250 * time.Millisecond

// Visitor carries out a command on the store alone. It claims an epoch for that, as an agent
// would, so a cluster that is alive after all is fenced and starts again from what the command wrote.
type Visitor struct {
	watcher Watcher
	skipped time.Time // the watcher's stillSince, for as long as the lease need not be waited out
	unpins  uint64    // the checkpoint that the command unpins, perhaps because its manifest hangs
}

// NewVisitor returns a Visitor that has not looked at the store yet.
func NewVisitor(st store.Store) *Visitor { return &Visitor{watcher: Watcher{Store: st}} }

// Look reads the lease, and reports whether the epoch is known to have no leader.
// A look before a search for the leader makes that time count towards the lease's.
func (v *Visitor) Look(ctx context.Context) (vacant bool, err error) {
	w := &v.watcher
	moved, err := w.read(ctx)
	if err != nil {
		w.Forget()
		return false, err
	}
	if moved || w.stillSince.IsZero() {
		w.stillSince = time.Now()
	}
	return w.entry.Vacant && w.entry.Handover == nil, nil // or a successor is about to claim
}

// SkipLease saves the wait for the lease that Look last read, for a caller who knows that its agents have ended.
func (v *Visitor) SkipLease() { v.skipped = v.watcher.stillSince }

var errUnused = errcode.New(errcode.NoAgent, "no agent has used this store; check --store")

// awaitLapse fails if an agent keeps the lease.
func (v *Visitor) awaitLapse(ctx context.Context) error {
	w := &v.watcher
	for first := true; ; first = false {
		before := w.stillSince
		vacant, err := v.Look(ctx)
		switch {
		case err != nil:
			return err
		case w.entry.Number == 0:
			return errUnused
		case vacant || w.stillSince.Equal(v.skipped) || time.Since(w.stillSince) > w.lasts():
			return nil
		case !first && !w.stillSince.Equal(before):
			return errcode.New(errcode.NoAgent, "agents are using the store as %s, but their leader at %v does not answer here; run the command on one of the job's nodes",
				w.entry.Location, w.lease.Addresses)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(lookEvery):
		}
	}
}

// Do carries out a PIN, UNPIN, ROLLBACK or RESET, and returns the ID to answer with.
// It fails with ledger.ErrFenced if agents start meanwhile.
func (v *Visitor) Do(ctx context.Context, command *pb.Command) (uint64, error) {
	st, open := v.watcher.Store, v.open
	if command.Verb == pb.Command_KEEP {
		if err := setup.Check(ctx, st); err != nil {
			return 0, err
		}
		open = v.openEvenIfNew
	}
	if command.Verb == pb.Command_UNPIN {
		v.unpins = command.Id
	}
	cat, err := open(ctx)
	if err != nil {
		return 0, err
	}
	if err := pinHeld(ctx, st, cat); err != nil { // this is written only with the command
		return 0, err
	}
	var unread error
	found := map[uint64]bool{}
	whole := func(k *pb.Checkpoint) bool {
		if _, looked := found[k.Record.Id]; !looked {
			missing, err := ledger.MissingBundles(ctx, st, k.Dir, k.Record)
			found[k.Record.Id], unread = err == nil && len(missing) == 0 && ledger.AllEnd(ctx, st, k.Dir, k.Record), cmp.Or(unread, err, ctx.Err())
		}
		return found[k.Record.Id] && !k.Lost() && len(k.Health.Bad) == 0
	}
	lost := func(k *pb.Checkpoint) bool { return k.Lost() || command.Verb == pb.Command_PIN && !whole(k) }
	change, err := cat.Decide(command, catalog.Reach{
		Visible: (*pb.Checkpoint).Durable, Lost: lost, Whole: whole,
		Where: " in the store, and one that only the nodes have needs running agents, as under `kedge run`",
	})
	if unread != nil {
		return 0, unread
	} else if err != nil {
		return 0, err
	}
	if err := v.commit(ctx, cat, change.Entries); err != nil {
		return 0, err
	}
	switch k := cat.Find(change.ID); {
	case command.Verb == pb.Command_ROLLBACK && k != nil && !k.Saved():
		if err = ledger.WriteManifest(ctx, st, k.Dir, k.Record); err == nil {
			err = flush(ctx, st, cat, &pb.Entry{Op: &pb.Entry_Manifest{Manifest: change.ID}})
		}
		if err == nil {
			err = pinHeld(ctx, st, cat)
		}
		if err != nil {
			err = fmt.Errorf("the rollback may still take effect, so give it again, or see whether `kedge list` calls it pending: %w", err)
		}
	case command.Verb == pb.Command_UNPIN && dispensable(cat, change.ID, whole):
		err = flush(ctx, st, cat, &pb.Entry{Op: &pb.Entry_Collect{Collect: change.ID}})
	}
	if err != nil {
		return 0, err
	}
	if err := ledger.Sweep(ctx, st, cat.Stored, cat.LastDrain, cat.DirsInUse()); err != nil {
		return 0, fmt.Errorf("the change is made, but the files that it frees are not all deleted yet, which the next agents will do: %w", err)
	}
	// A tombstone that stayed in the log would condemn the files of a backup. The store may still be full, and the change stands.
	if swept := cat.Stored.Tombstones; len(swept) > 0 {
		_ = flush(ctx, st, cat, catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Swept_{Swept: &pb.Upkeep_Swept{Dirs: swept}}}), catalog.Mark())
	}
	_ = ledger.Reserve(ctx, st, cat.Stored)
	return change.ID, nil
}

// Verified logs that lost checkpoints have proved whole, and that other bundles have not, so that the next agents mend those.
func (v *Visitor) Verified(ctx context.Context, found []uint64, damage []*pb.Finding) error {
	cat, err := v.open(ctx)
	if err != nil {
		return err
	}
	var entries []*pb.Entry
	for _, f := range damage {
		if i := slices.IndexFunc(cat.Find(f.Id).GetRecord().GetBundles(), func(b *pb.Bundle) bool { return b.Id == f.Bundle }); i >= 0 {
			entries = append(entries, catalog.Flawed(&pb.Upkeep_Files{Id: f.Id, Positions: []uint32{uint32(i)}}))
		}
	}
	for _, id := range found {
		if k := cat.Find(id); !catalog.Unread(k) {
			entries = append(entries, catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Found{Found: k.Record}}))
		}
	}
	return v.commit(ctx, cat, entries)
}

// open returns the catalog of an epoch that is not claimed yet, so a command that is refused writes nothing.
func (v *Visitor) open(ctx context.Context) (catalog.Catalog, error) {
	if err := v.awaitLapse(ctx); err != nil {
		return catalog.Catalog{}, err
	}
	return v.next(ctx)
}

// next is open, once no lease is in the way.
func (v *Visitor) next(ctx context.Context) (catalog.Catalog, error) {
	w := &v.watcher
	claim, err := nextClaim(ctx, w.Store, w.entry, numbering{now: time.Now()}, newRand())
	if err != nil {
		return catalog.Catalog{}, err
	}
	return load(ctx, w.Store, claim, func(id uint64) bool { return id == v.unpins }, nil, nil)
}

// commit claims cat's epoch, and logs entries in it. The roster stays, for the next agents to wait for.
func (v *Visitor) commit(ctx context.Context, cat catalog.Catalog, entries []*pb.Entry) error {
	if err := appendClaim(ctx, v.watcher.Store, cat.Stored); err != nil {
		return err
	}
	defer outlast(ctx, cat.Epoch())
	return flush(ctx, v.watcher.Store, cat, append(entries, &pb.Entry{Op: &pb.Entry_Activate{Activate: true}})...)
}

// pinHeld pins what saved records hold, as a leader would.
func pinHeld(ctx context.Context, st store.Store, cat catalog.Catalog) error {
	for change := cat.PinHeld(); change != nil; change = cat.PinHeld() {
		if err := flush(ctx, st, cat, change.Entries...); err != nil {
			return err
		}
	}
	return nil
}

// flush applies entries, and writes the store log entries that follow from them.
func flush(ctx context.Context, st store.Store, cat catalog.Catalog, entries ...*pb.Entry) error {
	for _, entry := range entries {
		cat.Apply(entry)
	}
	for cat.Pending != nil {
		if err := ledger.Append(ctx, st, cat.Pending); err != nil {
			return err
		}
		cat.Apply(&pb.Entry{Op: &pb.Entry_Stored{Stored: cat.Pending.Number}})
	}
	return nil
}

// dispensable reports whether the last agents would have deleted checkpoint id.
func dispensable(cat catalog.Catalog, id uint64, whole catalog.Whole) bool {
	// No job goes on in an archive, so nothing waits for that there.
	if k := cat.Find(id); ledger.IsArchive(cat.Next) && k.GetPassedOver() && !cat.Pinned(id) {
		own := cat.Find(cat.Next.Floor)
		return own == nil || whole(own)
	}
	return cat.Next.Keep != 0 && slices.Contains(cat.Policy().InStore(whole).Collect, id)
}
