package chaos

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/store"
)

// fork puts a backup of the store back. No run may resume until the operator has chosen a side, and none may ask after that.
func fork(r *runner) {
	for _, nodesSide := range []bool{true, false} {
		want := r.steps(2).saved
		r.drain()
		awaitSwept(r)
		log, data := backUp(r, "log"), backUp(r, "checkpoints")
		outlive(r)
		if later := r.steps(1).saved; nodesSide {
			want = later
		}
		awaitSynced(r, r.drain())
		r.reallocate(func() {
			r.note(history.Backup, "", theStore)
			log()
			data()
		})
		unrestorable(r)
		r.kill(r.nodes...)
		r.heal()
		unrestorable(r)
		r.command(history.Rollback, pb.Command_ROLLBACK, want.ID)
		r.kill(r.nodes...)
		r.heal()
		resumes(r, want)
		unpinAll(r)
		outlive(r)
	}
	r.conclude()
}

// takeNodesSide goes on from the nodes' newest checkpoint, if the status asks for a choice.
func takeNodesSide(r *runner) {
	status := r.awaitStatus("a list", func(s *pb.Status) string { return s.Waiting })
	whole := slices.DeleteFunc(status.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.State == "lost" || k.BundlesUnreachable > 0 })
	if status.Fork != "" {
		r.command(history.Rollback, pb.Command_ROLLBACK, whole[len(whole)-1].Id)
	}
}

// addedNodes saves on two nodes that join while the store log cannot be written. After a power cut they return last, to nodes with their own disks or with empty ones.
func addedNodes(r *runner) {
	added := []int{r.racks[0][0], r.racks[1][0]}
	logged := r.except(added)
	for _, lose := range []func(...int){r.kill, r.wipe} {
		r.kill(added...)
		r.relaunch()
		r.saving()
		awaitRosterOf(r, len(logged))
		r.steps(0)
		r.drain()
		unlock := lockLog(r)
		r.revive(added)
		r.avoid(logged)
		before := bundleFiles(r.Dir)
		id := r.steps(1).saved.ID
		awaitNewCopies(r, before, 2*len(added))
		r.kill(added...)
		lose(logged...)
		removeNewCopies(r, before, logged)
		unlock()
		r.revive(logged)
		whole(r, id, func() {
			j := r.relaunch()
			r.sleep(addedLate)
			r.heal()
			r.until("a restore", 0, func(now *job, h heard) bool { return now != j || h.started == r.ranks })
		})
		r.recovered()
	}
	r.conclude()
}

// removeNewCopies takes from dead nodes what they got as partners. Who is whose partner is a matter of timing, and they might have it all.
func removeNewCopies(r *runner, before []string, nodes []int) {
	for _, node := range nodes {
		for _, path := range bundleFiles(r.disk(node)) {
			if !slices.Contains(before, path) {
				r.note(history.Corrupt, "a removed copy", node)
				r.must(os.Remove(path))
			}
		}
	}
}

// awaitNewCopies waits until the nodes' disks have so many files of bundles that they did not have before, and syncs them.
func awaitNewCopies(r *runner, before []string, count int) {
	old := func(path string) bool {
		return strings.HasPrefix(path, r.storeDir()) || slices.ContainsFunc(before, func(other string) bool { return filepath.Base(other) == filepath.Base(path) })
	}
	r.owed("all holders to flush", 0, func(ctx context.Context) error {
		for ctx.Err() == nil && len(slices.DeleteFunc(bundleFiles(r.Dir), old)) < count {
			time.Sleep(10 * time.Millisecond)
		}
		return ctx.Err()
	})
	r.must(tool("", append([]string{"sync", "-f"}, r.disks()...)...))
}

// lockLog lets the store be read, so that nodes can join, and its log not be written.
func lockLog(r *runner) (unlock func()) {
	log := filepath.Join(r.storeDir(), "log")
	r.note(history.Full, "a read-only log", theStore)
	r.must(tool("", "chattr", "+i", log))
	return func() { r.must(tool("", "chattr", "-i", log)) }
}

// addedLate is long enough for the others to form a cluster, and well within the scenario's --restore-wait.
const addedLate = 10 * time.Second

// awaitRosterOf waits until the store log lists so many nodes.
func awaitRosterOf(r *runner, size int) {
	st, err := store.Open(r.storeDir())
	r.must(err)
	defer st.Close()
	r.owed("absent nodes to be forgotten", 0, func(ctx context.Context) error {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			if entry, err := ledger.Read(ctx, st); err == nil && len(entry.Roster) == size {
				return nil
			}
		}
		return ctx.Err()
	})
}
