package chaos

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
)

// whole records that the checkpoint has a good copy of each shard, for as long as restore takes.
func whole(r *runner, id uint64, restore func()) {
	e := r.record.Begin(history.Event{Op: history.Whole, ID: int64(id)})
	restore()
	r.record.End(e)
}

// damageTiers spoils all copies but those of one tier, in each way.
func damageTiers(r *runner) {
	forget := func() { r.kill(r.nodes...) }
	for _, d := range damages {
		for _, spoil := range []func(){
			func() { spoilMemory(r, r.nodes...); spoil(r, d, theStore) },
			func() { spoilMemory(r, r.nodes...); spoil(r, d, r.nodes...) },
			func() { spoil(r, d, r.nodes...); forget() },
			func() { spoil(r, d, append(slices.Clone(r.aRack()), theStore)...); forget() },
			func() { spoilRecords(r, d, r.aRack()...); forget() },
		} {
			r.steps(2)
			id := r.drain()
			awaitSynced(r, id)
			spoil()
			r.heal()
			whole(r, id, func() {
				r.steps(0)
				r.command(history.Verify, pb.Command_VERIFY, id)
			})
		}
	}
	r.conclude()
}

// damageLog spoils the small files in the store: log entries, manifests and leases. Each
// time the next allocation, on other nodes, has only the store to go by.
func damageLog(r *runner) {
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
			whole(r, id, func() { r.steps(0) })
			// Verify mended the other twins last time, so the older checkpoint is whole too.
			list := r.awaitStatus("a list", func(s *pb.Status) string { return s.Waiting }).Checkpoints
			r.expect(!slices.ContainsFunc(list, func(k *pb.CheckpointInfo) bool { return k.State == "lost" }), "nothing lost", list)
			r.command(history.Verify, pb.Command_VERIFY, 0)
		}
	}
	r.conclude()
}

// awaitSynced waits until each bundle of a durable checkpoint is on two disks as well.
func awaitSynced(r *runner, id uint64) (copies [][]string) {
	r.owed("both holders to flush", 0, func(ctx context.Context) error {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if copies = copiesOf(r, id); !slices.ContainsFunc(copies, func(paths []string) bool { return len(paths) < 3 }) {
				return nil
			}
		}
		return fmt.Errorf("the copies are %v", copies)
	})
	return copies
}

// unrestorable checks that, with the newest durable checkpoint not whole, a run gets an error and nothing else.
func unrestorable(r *runner) {
	h := r.ended("an error for every rank", r.relaunch())
	r.expect(h.started == 0 && h.failure != "", "an error for every rank", fmt.Sprintf("%+v", h))
}

// refused is for a checkpoint that is beyond saving.
func refused(r *runner) {
	unrestorable(r)
	r.command(history.Reset, pb.Command_RESET, 0)
}

// damageAll spoils every copy.
func damageAll(r *runner) {
	for _, d := range []damage{damageNamed("truncate"), damageNamed("swap")} {
		r.steps(3)
		awaitSynced(r, r.drain())
		spoilMemory(r, r.nodes...)
		spoil(r, d, append(slices.Clone(r.nodes), theStore)...)
		r.heal()
		refused(r)
	}
	r.conclude()
}

// missingCopies removes each subset of the six copies of two bundles.
func missingCopies(r *runner) {
	for missing := range 1 << 6 {
		r.steps(1)
		id := r.drain()
		copies := awaitSynced(r, id)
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
			refused(r)
		} else {
			whole(r, id, func() { r.steps(0) })
		}
	}
	r.conclude()
}

// tornWrites cuts all power in each phase. It tears every file that was being written,
// and then, as if their disks had ignored flushes, all of one rack's and one of each
// pair of twins in the store.
func tornWrites(r *runner) {
	warmUp(r)
	for _, p := range slices.Concat(phases, phases) {
		r.command(history.Verify, pb.Command_VERIFY, 0)
		r.settle()
		p.reach(r)
		rack := r.aRack()
		r.kill(r.nodes...)
		r.stopStore(history.Kill)
		r.note(history.Corrupt, "torn", rack...)
		var torn []string
		for _, node := range append(slices.Clone(r.nodes), theStore) {
			all := files(r.dirOf(node))
			for _, path := range slices.Sorted(maps.Keys(all)) {
				name := filepath.Base(path)
				// A temporary name with a second link is of a file that was synced and published.
				unfinished := (strings.HasPrefix(name, ".") || filepath.Ext(name) == ".part") && all[path].Sys().(*syscall.Stat_t).Nlink == 1
				if unfinished || slices.Contains(rack, node) || all[path+".copy"] != nil || filepath.Base(filepath.Dir(path)) == "lease" {
					torn = append(torn, path)
				}
			}
		}
		r.must(eachFile(torn, r.tear))
		r.heal()
		r.restored()
		r.recovered()
	}
	r.conclude()
}

// passedOver falls back past a checkpoint while the store is down. Its save must wait for the store. Then the
// cluster restarts with that checkpoint whole again, and with nothing newer.
func passedOver(r *runner) {
	holdersSince := func(before []string) (holders []int) {
		r.owed("both holders to flush", 0, func(ctx context.Context) error {
			for ; len(holders) < 2 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				holders = slices.DeleteFunc(slices.Clone(r.nodes), func(node int) bool {
					return !slices.ContainsFunc(bundleFiles(r.disk(node)), func(path string) bool { return !slices.Contains(before, path) })
				})
			}
			return ctx.Err()
		})
		return holders
	}
	saveOn := func(avoided []int) (heard, []int) {
		before := bundleFiles(r.Dir)
		r.avoid(avoided)
		return r.steps(1), holdersSince(before)
	}
	first, firstHolders := saveOn(nil)
	r.drain()
	r.stopStore(history.Kill)
	_, away := saveOn(firstHolders)
	r.kill(away...)
	kept := bundleFiles(r.Dir)
	third := r.relaunch("--steps", "1", "--pace", "0", "--lockstep")
	called := r.until("a checkpoint call", 0, func(_ *job, h heard) bool { return h.started == r.ranks && h.called > h.from.Step })
	r.expect(called.from.ID == first.saved.ID, "a restore of the first checkpoint", called.from)
	holders := holdersSince(kept)
	time.Sleep(3 * time.Second) // the nodes alone would have vouched for the save within two
	r.expect(third.now().saved.ID == 0, "no save while the store does not know what it passes over", third.now().saved)
	r.undo[len(r.undo)-1]()
	r.undo = r.undo[:len(r.undo)-1]
	r.expect(r.ended("the save, with the store back", third).finished == r.ranks, "the run to finish", third.now())

	r.kill(r.nodes...)
	r.note(history.Corrupt, "the newest checkpoint's files", holders...)
	for _, path := range bundleFiles(r.Dir) {
		if !slices.Contains(kept, path) {
			r.must(os.Remove(path))
		}
	}
	r.heal()
	got := r.restored().from
	r.expect(got.ID == first.saved.ID, "the first checkpoint again", got)
	r.conclude()
}
