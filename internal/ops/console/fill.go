package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/store"
)

// prepare makes the archive's store if there is none, and returns its newest entry.
func (c *Console) prepare(ctx context.Context, source store.Store, archive *epoch.Archive) (*pb.Ledger, error) {
	st := c.client.Store()
	own, err := st.Location(ctx)
	sources, unknown := source.Location(ctx)
	if err := cmp.Or(err, unknown); err != nil {
		return nil, err
	} else if strings.HasPrefix(own, sources+"/") {
		return nil, errcode.New(errcode.Invalid, "it lies inside the job's store, and would be purged or deleted with that; name a place outside")
	} else if err := c.checkWriter(ctx); err != nil {
		return nil, err
	}
	exists, _, err := ledger.Exists(ctx, st)
	if err == nil && !exists {
		if _, err = creds.Prepare(ctx, st); err == nil {
			err = setup.InitArchive(ctx, st, archive.Origin())
		}
		if err == nil {
			c.remark("made a new store at %s", own)
		}
	}
	if err != nil && !errors.Is(err, setup.ErrUsed) {
		return nil, err
	} else if err := setup.Check(ctx, st); err != nil && !errors.Is(err, setup.ErrUnfilled) {
		return nil, err
	} else if err := c.checkWriter(ctx); err != nil { // another user may have come first
		return nil, err
	}
	entry, err := ledger.Read(ctx, st)
	if err != nil {
		return nil, err
	}
	return entry, archive.Admit(ctx, entry)
}

// fill goes on after a checkpoint that the source has lost, and returns those that the archive has.
func (c *Console) fill(ctx context.Context, to *Console, source *pb.Ledger, chosen []*stored.Checkpoint, byID []uint64) (archived []*pb.CheckpointInfo, err error) {
	archive, err := epoch.NewArchive(ctx, to.client.Store(), c.client.Store(), source)
	if err != nil {
		return nil, err
	}
	entry, err := to.prepare(ctx, c.client.Store(), archive)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be the archive: %w", to.Store, err)
	}
	isOther := func(d *pb.DurableEntry) bool {
		return !d.PassedOver && !slices.ContainsFunc(chosen, func(k *stored.Checkpoint) bool { return k.Info.Id == d.Id })
	}
	// A branch may start from a checkpoint that its user has named. What this command has copied before makes no difference to that.
	if !slices.ContainsFunc(entry.GetDurable(), isOther) {
		archive.Chosen = byID
	}
	var failures []error
	var records []*pb.Record
	chosen = slices.DeleteFunc(chosen, func(k *stored.Checkpoint) bool {
		if d, record := pinnedWhole(ctx, archive.Store, entry, k.Info.Id); d != nil {
			k.Info.Step, k.Info.StoredBytes, archived = record.Step, d.StoredBytes, append(archived, k.Info)
		} else if k.Record() == nil {
			failures = append(failures, unreadManifest(k))
		} else {
			records = append(records, epoch.Archived(k.Record()))
			return false
		}
		return true
	})
	changes := len(chosen) > 0
	var dirs []string
	if !changes {
		changes, err = archive.Lags(ctx, entry)
	}
	if err == nil && changes {
		dirs, err = archive.Announce(ctx, records)
	} else if err == nil {
		_, err = ledger.MendEntry(ctx, archive.Store, entry)
	}
	if err != nil {
		return archived, errors.Join(append(failures, err)...)
	}
	_ = ledger.Reserve(ctx, archive.Store, entry) // if the store is full, the copy says so
	failures = append(failures, archive.CopyLegs(ctx))
	if changes {
		copied, err := c.copyAll(ctx, archive, source, chosen, records, dirs)
		archived, failures = append(archived, copied...), append(failures, err, to.dropUnpinned(ctx), to.awaitSettled(ctx))
		failures = append(failures, to.checkWriter(ctx)) // another user may have taken a name that was still free
	}
	return archived, errors.Join(failures...)
}

// dropUnpinned deletes from an archive what was still its newest checkpoint when it was unpinned.
func (c *Console) dropUnpinned(ctx context.Context) error {
	entry, err := ledger.Read(ctx, c.client.Store())
	for _, d := range entry.GetDurable() {
		if err == nil && d.Id != entry.Floor && !slices.Contains(entry.Pins, d.Id) {
			// With a note, an unpin leaves a pin that has come meanwhile.
			_, err = epoch.NewVisitor(c.client.Store()).Do(ctx, &pb.Command{Verb: pb.Command_UNPIN, Id: d.Id, Note: "unpinned before"})
		}
	}
	if errors.Is(err, ledger.ErrFenced) { // another command is at work, and the next of these tries again
		return nil
	}
	return err
}

// copyAll takes each checkpoint's record and directory in the archive from the same position.
func (c *Console) copyAll(ctx context.Context, archive *epoch.Archive, source *pb.Ledger, chosen []*stored.Checkpoint, records []*pb.Record, dirs []string) (copied []*pb.CheckpointInfo, err error) {
	var total int64
	for _, k := range chosen {
		total += k.Info.Bytes
	}
	var done atomic.Int64
	started := time.Now()
	defer c.showProgress(ctx, func(context.Context) progress {
		n := done.Load()
		return progress{"archiving", n, total, int64(float64(n) / time.Since(started).Seconds())}
	})()
	var lost []error
	for i, k := range chosen {
		d := &pb.DurableEntry{Id: k.Info.Id, Dir: dirs[i], PassedOver: k.Info.PassedOver}
		if d.StoredBytes, err = k.CopyBundles(ctx, c.client.Store(), archive.Store, d.Dir, func(n int64) { done.Add(n) }); errcode.CodeOf(err) == errcode.Lost {
			lost = append(lost, c.explainLoss(ctx, k, err))
			continue
		} else if err == nil {
			err = listIn(ctx, archive, records[i], d, cmp.Or(catalog.PinNote(source, d.Id), "archived"))
		}
		if err != nil {
			return copied, errors.Join(append(lost, fmt.Errorf("%s is not archived yet, and the same command goes on with it: %w", named(k.Info), err))...)
		}
		k.Info.StoredBytes, copied = d.StoredBytes, append(copied, k.Info)
	}
	return copied, errors.Join(lost...)
}

// pinnedWhole returns nil unless the archive has a checkpoint, and nothing is known against its files.
func pinnedWhole(ctx context.Context, st store.Store, entry *pb.Ledger, id uint64) (*pb.DurableEntry, *pb.Record) {
	for _, d := range entry.Durable {
		isSound := d.Id == id && !d.Lost && len(d.Bad) == 0
		if isSound && slices.Contains(entry.Pins, id) && ledger.Whole(ctx, st, d) && !ledger.ManifestSpoiled(ctx, st, d.Dir, id) {
			if record, err := ledger.ReadManifest(ctx, st, d); err == nil {
				return d, record
			}
		}
	}
	return nil, nil
}

func listIn(ctx context.Context, archive *epoch.Archive, record *pb.Record, d *pb.DurableEntry, note string) error {
	manifest := &storejob.WriteManifest{Dir: d.Dir, Record: record}
	if err := manifest.Run(ctx, archive.Store); err != nil {
		return err
	} else if len(manifest.Missing) > 0 {
		return errcode.New(errcode.Unreachable, "the archive has lost %d of its files since they were written", len(manifest.Missing))
	}
	return archive.List(ctx, record, d, note)
}

// explainLoss tells a source that is itself an archive of the damage, so that the command which fills that one mends it.
func (c *Console) explainLoss(ctx context.Context, k *stored.Checkpoint, cause error) error {
	if retired, _ := stored.Retired(ctx, c.client.Store(), []*stored.Checkpoint{k}); len(retired) > 0 {
		return errcode.New(errcode.Invalid, "the job has deleted %s while it was copied; pin a checkpoint, and archive that", named(k.Info))
	} else if !c.archived {
		return fmt.Errorf("%s is damaged, and is not archived; with the agents running, `kedge verify` may mend it: %w", named(k.Info), cause)
	}
	if findings, err := k.Verify(ctx, c.client.Store(), func(int64) {}); err == nil {
		c.logFindings(ctx, nil, slices.DeleteFunc(findings, (*pb.Finding).GetUnread))
	}
	return fmt.Errorf("%s is damaged, and is not copied; the `kedge archive` that fills %s can mend it: %w", named(k.Info), c.Store, cause)
}
