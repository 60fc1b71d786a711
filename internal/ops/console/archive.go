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

	"halyard.example/kedge/internal/adapt/plainfiles"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/ops/plainjson"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/store"
)

// Choice says which checkpoints to archive. An empty one takes the newest.
type Choice struct {
	IDs   []uint64
	Steps []int64
	Kept  bool // the pins, and those that the rule keeps for a period
}

// Archive copies durable checkpoints to a second store, which it makes if there is none. It only reads the job's own.
func (c *Console) Archive(ctx context.Context, choice Choice, location string) error {
	ctx = store.Persistent(ctx)
	listing, err := stored.Read(ctx, c.client.Store())
	if err != nil {
		return err
	}
	chosen, err := choice.among(listing)
	if err == nil {
		chosen, err = c.withEarlier(ctx, listing, chosen)
	}
	if err != nil {
		return err
	}
	var failures []error
	chosen = slices.DeleteFunc(chosen, func(k *stored.Checkpoint) bool {
		if !k.InStore() {
			failures = append(failures, errcode.New(errcode.Unreachable, "the pin %d has yet to reach the store; run this again after `kedge drain --wait`", k.Info.Id))
		} else if k.Record() == nil {
			failures = append(failures, errcode.New(errcode.Lost, "the manifest of checkpoint %d cannot be read; see `kedge verify`", k.Info.Id))
		}
		return k.Record() == nil
	})
	if len(chosen) == 0 && len(failures) == 0 {
		failures = append(failures, errcode.New(errcode.Invalid, "the store has no pin, and its rule keeps nothing for a period; leave out --kept to archive the newest checkpoint"))
	}
	to, err := Open(ctx, Options{Store: location, Timeout: c.Timeout, Err: c.Err})
	if err != nil {
		return err
	}
	defer to.Close()
	if len(chosen) == 0 { // an archive that exists must still learn of a reset or a rollback
		if exists, _, err := ledger.Exists(ctx, to.client.Store()); !exists {
			return errors.Join(append(failures, err)...)
		}
	}
	archived, unwritten := c.fill(ctx, to, listing.Ledger, chosen, choice.IDs)
	text := ""
	for _, k := range archived {
		text += line("%s is in %s, where it takes %v", named(k), location, units.Size(k.StoredBytes))
	}
	return errors.Join(append(failures, unwritten, c.print(map[string]any{"checkpoints": plainjson.Array(archived)}, text))...)
}

// among returns the chosen checkpoints, oldest first.
func (choice Choice) among(listing stored.Listing) ([]*stored.Checkpoint, error) {
	ids := slices.Clone(choice.IDs)
	const onlyDurable = "Only what is in the store can be archived, so pin a checkpoint that is only saved, and wait for `kedge drain --wait`"
	for _, step := range choice.Steps {
		id, err := ownOfStep(infos(listing.Checkpoints).Checkpoints, step)
		if err != nil {
			return nil, fmt.Errorf("%w. %s", err, onlyDurable)
		}
		ids = append(ids, id)
	}
	if len(ids) == 0 && !choice.Kept {
		if err := listing.Unsettled(); err != nil {
			return nil, err
		} else if !ledger.Lists(listing.Ledger, listing.Floor) {
			return nil, errcode.New(errcode.Invalid, "the job has no durable checkpoint. %s", onlyDurable)
		}
		ids = append(ids, listing.Floor)
	}
	for _, id := range ids {
		if !slices.ContainsFunc(listing.Checkpoints, func(k *stored.Checkpoint) bool { return k.Info.Id == id }) {
			return nil, errcode.New(errcode.Invalid, "the store holds no checkpoint %d; `kedge list` shows those that are kept. %s", id, onlyDurable)
		}
	}
	rule, _ := retention.Parse(listing.KeepRule) // a store that has no rule has no terms
	chosen := slices.DeleteFunc(slices.Clone(listing.Checkpoints), func(k *stored.Checkpoint) bool {
		byRule := slices.ContainsFunc(rule.Terms, func(t retention.Term) bool { return slices.Contains(k.Info.KeptFor, t.String()) })
		isKept := k.Info.Pinned || byRule
		return !slices.Contains(ids, k.Info.Id) && (!choice.Kept || !isKept)
	})
	return chosen, nil
}

// withEarlier adds the checkpoints that a restart from the chosen ones may need.
func (c *Console) withEarlier(ctx context.Context, listing stored.Listing, chosen []*stored.Checkpoint) ([]*stored.Checkpoint, error) {
	var ids []uint64
	for _, k := range chosen {
		earlier, err := plainfiles.Earlier(ctx, c.client.Store(), listing.Ledger, k.Info)
		if err != nil {
			return nil, err
		}
		ids = append(append(ids, earlier...), k.Info.Id)
	}
	return slices.DeleteFunc(slices.Clone(listing.Checkpoints), func(k *stored.Checkpoint) bool { return !slices.Contains(ids, k.Info.Id) }), nil
}

// prepare makes the archive's store if there is none, and returns its newest entry.
func (c *Console) prepare(ctx context.Context, source store.Store) (*pb.Ledger, error) {
	st := c.client.Store()
	own, err := st.Location(ctx)
	sources, unknown := source.Location(ctx)
	if err := cmp.Or(err, unknown); err != nil {
		return nil, err
	} else if strings.HasPrefix(own, sources+"/") {
		return nil, errcode.New(errcode.Invalid, "it lies inside the job's store, and would be purged or deleted with that; name a place outside")
	}
	exists, _, err := ledger.Exists(ctx, st)
	if err == nil && !exists {
		if _, err = creds.Prepare(ctx, st); err == nil {
			err = setup.Init(ctx, st)
		}
	}
	if err != nil && !errors.Is(err, setup.ErrUsed) {
		return nil, err
	} else if err := cmp.Or(setup.Check(ctx, st), c.checkWriter(ctx)); err != nil {
		return nil, err
	}
	return ledger.Read(ctx, st)
}

// fill goes on after a checkpoint that the source has lost, and returns those that the archive has.
func (c *Console) fill(ctx context.Context, to *Console, source *pb.Ledger, chosen []*stored.Checkpoint, byID []uint64) (archived []*pb.CheckpointInfo, err error) {
	archive := epoch.Archive{Store: to.client.Store(), Source: source}
	entry, err := to.prepare(ctx, c.client.Store())
	if err == nil {
		err = archive.Admit(entry)
	}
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
	var records []*pb.Record
	var total int64
	chosen = slices.DeleteFunc(chosen, func(k *stored.Checkpoint) bool {
		if d := pinnedWhole(ctx, archive.Store, entry, k.Info.Id); d != nil {
			k.Info.StoredBytes, archived = d.StoredBytes, append(archived, k.Info)
			return true
		}
		records, total = append(records, epoch.Archived(k.Record())), total+k.Info.Bytes
		return false
	})
	if len(chosen) == 0 && !archive.Lags(entry) {
		return archived, nil
	}
	dirs, err := archive.Announce(ctx, records)
	if err != nil {
		return archived, err
	}
	var done atomic.Int64
	started := time.Now()
	defer c.showProgress(ctx, func(context.Context) progress {
		n := done.Load()
		return progress{"archiving", n, total, int64(float64(n) / time.Since(started).Seconds())}
	})()
	var lost []error
	for i, k := range chosen {
		d := &pb.DurableEntry{Id: k.Info.Id, Dir: dirs[i]}
		if d.StoredBytes, err = k.CopyBundles(ctx, c.client.Store(), archive.Store, d.Dir, func(n int64) { done.Add(n) }); errcode.CodeOf(err) == errcode.Lost {
			lost = append(lost, c.explainLoss(ctx, k, err))
			continue
		} else if err == nil {
			err = listIn(ctx, archive, records[i], d)
		}
		if err != nil {
			return archived, errors.Join(append(lost, fmt.Errorf("%s is not archived yet, and the same command goes on with it: %w", named(k.Info), err))...)
		}
		k.Info.StoredBytes, archived = d.StoredBytes, append(archived, k.Info)
	}
	settle, err := store.SettleTime(ctx, archive.Store)
	if err == nil && settle > 0 {
		err = to.awaitSettled(ctx, settle)
	}
	return archived, errors.Join(append(lost, err)...)
}

func pinnedWhole(ctx context.Context, st store.Store, entry *pb.Ledger, id uint64) *pb.DurableEntry {
	for _, d := range entry.Durable {
		isSound := d.Id == id && !d.Lost && len(d.Bad) == 0
		if isSound && slices.Contains(entry.Pins, id) && ledger.Whole(ctx, st, d) && !ledger.ManifestSpoiled(ctx, st, d.Dir, id) {
			return d
		}
	}
	return nil
}

func listIn(ctx context.Context, archive epoch.Archive, record *pb.Record, d *pb.DurableEntry) error {
	manifest := &storejob.WriteManifest{Dir: d.Dir, Record: record}
	if err := manifest.Run(ctx, archive.Store); err != nil {
		return err
	} else if len(manifest.Missing) > 0 {
		return errcode.New(errcode.Unreachable, "the archive has lost %d of its files since they were written", len(manifest.Missing))
	}
	return archive.List(ctx, record, d, cmp.Or(catalog.PinNote(archive.Source, d.Id), "archived"))
}

func (c *Console) explainLoss(ctx context.Context, k *stored.Checkpoint, cause error) error {
	if retired, _ := stored.Retired(ctx, c.client.Store(), []*stored.Checkpoint{k}); len(retired) > 0 {
		return errcode.New(errcode.Invalid, "the job has deleted %s while it was copied; pin a checkpoint, and archive that", named(k.Info))
	}
	return fmt.Errorf("%s is damaged, and is not archived; with the agents running, `kedge verify` may mend it: %w", named(k.Info), cause)
}
