// Package stored lists and verifies durable checkpoints from the store alone,
// for when no cluster runs. It never writes.
package stored

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// bundlesAtOnce hides the store's latency without crowding it.
const bundlesAtOnce = 4

// Checkpoint is one that the store log names.
type Checkpoint struct {
	Info *pb.CheckpointInfo

	dir     string
	record  *pb.Record
	bundles []*pb.Bundle
	flaw    string // why its manifest cannot be used, if it cannot
}

func newestEntry(ctx context.Context, st store.Store) (*pb.Ledger, error) {
	return used(ledger.Read(ctx, st))
}

// used explains a log that could not be read, or that has nothing in it.
func used(entry *pb.Ledger, err error) (*pb.Ledger, error) {
	switch {
	case errors.Is(err, ledger.ErrDamaged):
		return nil, errcode.New(errcode.Lost, "%w: run `kedge recover` to go on from the entry before", err)
	case err != nil:
		return nil, err
	case entry.Number == 0:
		return nil, errcode.New(errcode.NoAgent, "no agent has used this store; check --store, and that the agents are running")
	}
	return entry, nil
}

// Listing is all that the store alone tells of a job.
type Listing struct {
	ledger.View
	// Checkpoints are the durable ones, and the pins that the log names and the store lacks, oldest first.
	Checkpoints []*Checkpoint
}

// List returns the durable checkpoints, oldest first.
func List(ctx context.Context, st store.Store) ([]*Checkpoint, error) {
	listing, err := Read(ctx, st)
	return listing.inStore(), err
}

// Read fails with errcode.Unsafe if the store's log does not match its data.
func Read(ctx context.Context, st store.Store) (Listing, error) {
	return read(ctx, st, ledger.FindListed)
}

// Glance is List, but waits only briefly for old manifests, and so may call a slow one lost.
func Glance(ctx context.Context, st store.Store) ([]*Checkpoint, error) {
	listing, err := read(ctx, st, ledger.GlanceAtListed)
	return listing.inStore(), err
}

func (l Listing) inStore() []*Checkpoint {
	return slices.DeleteFunc(l.Checkpoints, func(k *Checkpoint) bool { return !k.InStore() })
}

func read(ctx context.Context, st store.Store, find ledger.Finder) (Listing, error) {
	view, err := ledger.ReadView(ctx, st)
	entry, err := used(view.Ledger, err)
	if err != nil {
		return Listing{}, err
	}
	var all []*Checkpoint
	manifests := map[uint64]*pb.Record{}
	for _, d := range entry.Durable {
		r, err := find(ctx, st, entry, d)
		if err != nil {
			return Listing{}, err
		}
		k := &Checkpoint{dir: d.Dir, record: r, bundles: r.GetBundles(), Info: &pb.CheckpointInfo{
			Id: d.Id, Step: r.GetStep(), State: pb.StateDurable, Pinned: slices.Contains(entry.Pins, d.Id), PassedOver: d.PassedOver,
			Parent: r.GetParent(), Job: r.GetJob(), Size: r.GetSize(), StoredBytes: d.StoredBytes,
			Label: r.GetLabel(), Versions: r.GetVersions(), RunId: r.GetRunId(), PinNote: catalog.PinNote(entry, d.Id),
			TakenUnixMs: r.GetTakenUnixMs(), ClockMs: r.GetClockMs(), Bundles: uint32(len(r.GetBundles())),
		}}
		for _, b := range k.bundles {
			k.Info.Bytes += b.Bytes
		}
		if r == nil {
			k.flaw = "its manifest in " + d.Dir + " is missing, damaged or unreadable"
		} else {
			manifests[d.Id] = r
		}
		if d.Lost || len(d.Bad) > 0 || r == nil {
			k.Info.State = pb.StateLost
		}
		all = append(all, k)
	}
	cat := catalog.New(entry, manifests)
	kept := cat.Policy().InStore((*pb.Checkpoint).Durable)
	for _, k := range all {
		k.Info.Whole = k.Info.State == pb.StateDurable
		k.Info.Candidate = k.Info.Whole && catalog.Candidate(cat.Find(k.Info.Id), entry.Floor)
		if k.Info.BlowUps = cat.BlowUps(cat.Find(k.Info.Id).Record); entry.KeepRule != "" {
			k.Info.KeptFor = kept.Why(k.Info.Id)
		}
	}
	for _, id := range entry.Pins {
		if cat.Find(id) == nil {
			all = append(all, &Checkpoint{
				Info: &pb.CheckpointInfo{Id: id, State: pb.StateLost, Pinned: true, PinNote: catalog.PinNote(entry, id)},
				flaw: "this pin has not reached the store, so only the nodes that saved it can have it",
			})
		}
	}
	slices.SortFunc(all, func(a, b *Checkpoint) int { return cmp.Compare(a.Info.Id, b.Info.Id) })
	return Listing{view, all}, nil
}

// Descent says which checkpoints the job descends from.
func (l Listing) Descent() *pb.Descent {
	if i := slices.IndexFunc(l.Checkpoints, func(k *Checkpoint) bool { return k.Info.Id == l.Floor }); i >= 0 {
		return l.Ledger.Descent(l.Checkpoints[i].record)
	}
	return l.Ledger.Descent(nil)
}

// InStore is false for a pin that only the nodes can have.
func (k *Checkpoint) InStore() bool { return k.dir != "" }

// Rule returns the store's rule for durable checkpoints; it is empty if the store has none yet.
func Rule(ctx context.Context, st store.Store) (string, error) {
	entry, err := newestEntry(ctx, st)
	return entry.GetKeepRule(), err
}

// Look returns a finding for each of k's bundles whose file is missing or cut short.
func (k *Checkpoint) Look(ctx context.Context, st store.Store) (findings []*pb.Finding, err error) {
	missing, err := ledger.SpoiledBundles(ctx, st, k.dir, &pb.Record{Bundles: k.bundles})
	for _, position := range missing {
		findings = append(findings, &pb.Finding{Id: k.Info.Id, Bundle: k.bundles[position].Id})
	}
	return findings, err
}

// endsRead bounds the time that Confirm takes, at about a millisecond for each file.
const endsRead = 4096

// Confirm calls those checkpoints lost that the log takes for durable, though a file is gone. In the newest, it also finds files that are cut short.
func Confirm(ctx context.Context, st store.Store, all []*Checkpoint) ([]*Checkpoint, error) {
	var lacking []*Checkpoint
	ends := 0
	for _, k := range slices.Backward(all) {
		if k.Info.State != pb.StateDurable {
			continue
		}
		look := ledger.MissingBundles
		if ends < endsRead {
			look, ends = ledger.SpoiledBundles, ends+len(k.bundles)
		}
		missing, err := look(ctx, st, k.dir, k.record)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err == nil && len(missing) > 0 { // as for a leader, a directory that cannot be read proves nothing
			k.Info.State, k.Info.BundlesUnreachable, lacking = pb.StateLost, uint32(len(missing)), append(lacking, k)
			k.Info.Candidate, k.Info.Whole = false, false
		}
	}
	if len(lacking) == 0 {
		return all, nil
	}
	retired, err := Retired(ctx, st, lacking)
	return slices.DeleteFunc(all, func(k *Checkpoint) bool { return slices.Contains(retired, k.Info.Id) }), err
}

func isDamage(err error) bool {
	return errors.Is(err, ledger.ErrDamaged) || errors.Is(err, bundle.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}

// Verify reads every chunk of k, and returns a finding for each file that is damaged or cannot be read. It
// calls read, from several goroutines, with the size of each good chunk.
func (k *Checkpoint) Verify(ctx context.Context, st store.Store, read func(bytes int64)) ([]*pb.Finding, error) {
	if k.flaw != "" {
		return []*pb.Finding{{Id: k.Info.Id, Detail: k.flaw, Unread: !k.InStore()}}, nil
	}
	findings := make([]*pb.Finding, len(k.bundles))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bundlesAtOnce)
	for i, b := range k.bundles {
		group.Go(func() error {
			key := ledger.BundleKey(k.dir, i, b.Id)
			err := ledger.VerifyBundle(bundle.InStore(ctx, st, key), b, max(1, runtime.GOMAXPROCS(0)/bundlesAtOnce), read)
			if isDamage(err) || vfs.Classify(err) == vfs.Damaged || errors.Is(err, fs.ErrPermission) {
				findings[i] = &pb.Finding{Id: k.Info.Id, Bundle: b.Id, Detail: err.Error(), Unread: !isDamage(err)}
			} else if err != nil {
				return fmt.Errorf("read %s: %w", key, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(findings, func(f *pb.Finding) bool { return f == nil }), err
}

// Retired returns the IDs of those that the store log no longer lists. A running job may delete one while it is read.
func Retired(ctx context.Context, st store.Store, all []*Checkpoint) (ids []uint64, err error) {
	entry, err := newestEntry(ctx, st)
	if err != nil {
		return nil, err
	}
	for _, k := range all {
		if k.InStore() && !ledger.Lists(entry, k.Info.Id) {
			ids = append(ids, k.Info.Id)
		}
	}
	return ids, nil
}
