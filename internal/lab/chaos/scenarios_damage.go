package chaos

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/creds"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/pb"
)

// whole records that the checkpoint has a good copy of each shard, for as long as restore takes.
func (r *runner) whole(id uint64, restore func()) {
	e := r.record.Begin(history.Event{Op: history.Whole, ID: int64(id)})
	restore()
	r.record.End(e)
}

// damageTiers spoils all copies but those of one tier, in each way.
func (r *runner) damageTiers() {
	forget := func() { r.kill(r.nodes...) }
	for _, d := range damages {
		for _, spoil := range []func(){
			func() { r.spoilMemory(r.nodes...); r.spoil(d, theStore) },
			func() { r.spoilMemory(r.nodes...); r.spoil(d, r.nodes...) },
			func() { r.spoil(d, r.nodes...); forget() },
			func() { r.spoil(d, append(slices.Clone(r.aRack()), theStore)...); forget() },
			func() { r.spoilRecords(d, r.aRack()...); forget() },
		} {
			r.steps(2)
			id := r.drain()
			r.awaitSynced(id)
			spoil()
			r.heal()
			r.whole(id, func() {
				r.steps(0)
				r.command(history.Verify, pb.Command_VERIFY, id)
			})
		}
	}
	r.conclude()
}

// damageLog spoils the small files in the store: log entries, manifests and leases. Each
// time the next allocation, on other nodes, has only the store to go by.
func (r *runner) damageLog() {
	for _, d := range damages {
		for _, twins := range []bool{false, true} {
			r.steps(2)
			id := r.drain()
			r.reallocate(func() {
				r.emptyDisks()
				r.note(history.Corrupt, d.name+" small files", theStore)
				all := files(r.storeDir())
				r.must(d.spoil(r, slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(path string) bool {
					// The end of the allocation can come between a log entry and its twin.
					alone := filepath.Base(filepath.Dir(path)) == "log" && all[strings.TrimSuffix(path, ".copy")+".copy"] == nil
					return alone || isBundle(path) || filepath.Base(path) == creds.Key || strings.HasSuffix(path, ".copy") != twins
				})))
			})
			r.whole(id, func() { r.steps(0) })
			// Verify mended the other twins last time, so the older checkpoint is whole too.
			list := r.awaitStatus("a list", func(s *pb.Status) string { return s.Waiting }).Checkpoints
			r.expect(!slices.ContainsFunc(list, func(k *pb.CheckpointInfo) bool { return k.State == "lost" }), "nothing lost", list)
			r.command(history.Verify, pb.Command_VERIFY, 0)
		}
	}
	r.conclude()
}

// awaitSynced waits until each bundle of a durable checkpoint is on two disks as well.
func (r *runner) awaitSynced(id uint64) (copies [][]string) {
	r.owed("both holders to flush", 0, func(ctx context.Context) error {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if copies = r.copiesOf(id); !slices.ContainsFunc(copies, func(paths []string) bool { return len(paths) < 3 }) {
				return nil
			}
		}
		return fmt.Errorf("the copies are %v", copies)
	})
	return copies
}

// refused checks that, with the newest durable checkpoint beyond saving, a run gets an error and nothing else.
func (r *runner) refused() {
	h := r.ended("an error for every rank", r.relaunch())
	r.expect(h.started == 0 && h.failure != "", "an error for every rank", fmt.Sprintf("%+v", h))
	r.command(history.Reset, pb.Command_RESET, 0)
}

// damageAll spoils every copy.
func (r *runner) damageAll() {
	for _, d := range []damage{damages[1], damages[2]} {
		r.steps(3)
		r.awaitSynced(r.drain())
		r.spoilMemory(r.nodes...)
		r.spoil(d, append(slices.Clone(r.nodes), theStore)...)
		r.heal()
		r.refused()
	}
	r.conclude()
}

// missingCopies removes each subset of the six copies of two bundles.
func (r *runner) missingCopies() {
	for missing := range 1 << 6 {
		r.steps(1)
		id := r.drain()
		copies := r.awaitSynced(id)
		r.expect(len(copies) == 2 && len(slices.Concat(copies...)) == 6, "three copies of two bundles", copies)
		r.reallocate(func() {
			r.note(history.Corrupt, fmt.Sprintf("missing copies %06b", missing), 0, 1, theStore)
			for i, path := range slices.Concat(copies...) {
				if missing>>i&1 == 1 {
					r.must(os.Remove(path))
				}
			}
		})
		if missing&7 == 7 || missing>>3 == 7 {
			r.refused()
		} else {
			r.whole(id, func() { r.steps(0) })
		}
	}
	r.conclude()
}
