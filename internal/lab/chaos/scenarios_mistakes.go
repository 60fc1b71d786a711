package chaos

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

// unrestored launches runs that do not continue the saved work, when the cluster knows least of that work.
func unrestored(r *runner) {
	strike := func(name string) func() {
		return func() {
			kindNamed(name).aim(r)()
			r.heal()
		}
	}
	warmUp(r)
	for _, before := range []func(){func() {}, strike("kill-leader"), strike("power-cut"), func() { r.reallocate(r.emptyDisks) }} {
		for _, start := range []string{startBlind, startProbe, startRewind} {
			r.restored()
			r.saving()
			r.saving()
			before()
			j := r.relaunch("--start", start)
			h := r.until("an end to a run that starts by "+start, 0, func(_ *job, h heard) bool {

				return h.exited == r.ranks || h.saved.ID > h.from.ID && h.saved.Step < 3 || h.failure != ""
			})
			r.expect(r.job == j && strings.Contains(h.failure, "KEDGE_REPLACE"), "a refusal that names the way out", fmt.Sprintf("%+v", h))
		}
	}
	// The refusal must also hold when the leader, or the whole cluster, changes under the run.
	for _, name := range []string{"kill-agent", "freeze-leader", "freeze-voters"} {
		blow := kindNamed(name).aim(r)
		j := r.relaunch("--start", startBlind)
		r.until("a checkpoint call", 0, func(_ *job, h heard) bool { return h.called > 0 })
		blow()
		r.sleep(4 * time.Second)
		r.heal()
		r.ended("an end to a run that did not restore", j)
		r.settle()
	}
	r.steps(1)

	r.relaunch("--start", startBlind, "--replace")
	replaced := r.until("a save that replaces the work", 0, func(_ *job, h heard) bool { return h.durable.Step > 0 && h.durable.Step <= h.called }).durable
	strike("wipe-all")()
	got := r.restored().from
	r.expect(got.ID >= replaced.ID, "the work that replaced the old", got)
	r.conclude()
}

// backUp copies a directory of the store under the running job, and returns a fault that puts it back.
func backUp(r *runner, dir string) (putBack func()) {
	kept, err := os.MkdirTemp(scratch, "backup")
	r.must(err)
	path := filepath.Join(r.storeDir(), dir)
	r.freeze(r.nodes...)
	r.must(tool("", "cp", "-a", path, kept))
	r.heal()
	return func() {
		r.must(os.RemoveAll(path))
		r.must(tool("", "mv", filepath.Join(kept, dir), path))
	}
}

// committed returns the store's bundles that have a manifest, and the newest manifest's ID.
func committed(r *runner) (bundles []string, newest uint64) {
	manifests, err := filepath.Glob(filepath.Join(r.storeDir(), "checkpoints", "*", "manifest-*"))
	r.must(err)
	for _, path := range manifests {
		var id uint64
		_, err := fmt.Sscanf(filepath.Base(path), "manifest-%d", &id)
		r.must(err)
		bundles, newest = append(bundles, bundleFiles(filepath.Dir(path))...), max(newest, id)
	}
	slices.Sort(bundles)
	return slices.Compact(bundles), newest
}

func findSpared(r *runner, paths []string) {
	for _, path := range paths {
		e := history.Event{Op: history.Spared, Note: path}
		if _, err := os.Stat(path); err != nil {
			e.Error = err.Error()
		}
		r.record.Note(e)
	}
}

// mismatch ends the allocation, and has change put the store's log and data out of step.
// Agents must refuse that store, and after a recover the job goes on from all that it holds.
func mismatch(r *runner, otherNodes bool, change func()) {
	var bundles []string
	var newest uint64
	r.reallocate(func() {
		if otherNodes {
			r.emptyDisks()
		}
		change()
		bundles, newest = committed(r)
		cluster, err := local.Up(r.ctx, r.allocation())
		if err == nil {
			r.sleep(4 * time.Second) // for it to do its harm
			r.must(cluster.Down())
		}
		findSpared(r, bundles)
		r.expect(strings.Contains(fmt.Sprint(err), "kedge recover"), "agents to refuse the store, and name the way out", err)
		typed(r, history.Recover, 0)
	})
	takeNodesSide(r)
	whole(r, newest, func() { r.steps(0) })
	findSpared(r, bundles)
	outlive(r)
	findSpared(r, bundles)
	unpinAll(r)
}

// ageStore runs the job on, through a new epoch, until the store has none of its present checkpoints.
func ageStore(r *runner) {
	r.kill(majority(r)...)
	r.heal()
	outlive(r)
}

// oldLog starts agents on a store whose log is older than its data, or missing.
func oldLog(r *runner) {
	for _, otherNodes := range []bool{true, false} {
		outlive(r)
		putBack := backUp(r, "log")
		ageStore(r)
		mismatch(r, otherNodes, func() {
			r.note(history.Backup, "an old log", theStore)
			putBack()
		})
		mismatch(r, otherNodes, func() {
			r.note(history.Corrupt, "no log", theStore)
			r.must(os.RemoveAll(filepath.Join(r.storeDir(), "log")))
		})
	}
	r.conclude()
}

// oldData starts agents on a store whose log is newer than its data, as cp -r leaves it.
func oldData(r *runner) {
	for _, otherNodes := range []bool{true, false} {
		outlive(r)
		putBack := backUp(r, "checkpoints")
		ageStore(r)
		mismatch(r, otherNodes, func() {
			r.note(history.Wipe, "old data", theStore)
			putBack()
		})
	}
	r.conclude()
}

// awaitSwept waits until the store has only the checkpoints that it keeps. A missing
// manifest beside one that is still to be deleted is what oldData makes, and is refused.
// A drain that a newer one has overtaken keeps its directory for as long as its checkpoint is listed.
func awaitSwept(r *runner) {
	var listed []history.Entry
	overtaken := func(dir os.DirEntry) bool {
		manifests, _ := filepath.Glob(filepath.Join(r.storeDir(), "checkpoints", dir.Name(), "manifest-*"))
		return len(manifests) == 0 && slices.ContainsFunc(listed, func(k history.Entry) bool {
			return k.State == "saved" && strings.HasPrefix(dir.Name(), fmt.Sprint(k.ID, "-"))
		})
	}
	r.owed("a sweep", 0, func(ctx context.Context) error {
		if err := r.list(ctx, &listed); err != nil {
			return err
		}
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			dirs, _ := os.ReadDir(filepath.Join(r.storeDir(), "checkpoints"))
			// Only one of the last two saved can be left that way, since the newer is durable.
			if i := slices.IndexFunc(dirs, overtaken); i >= 0 {
				dirs = slices.Delete(dirs, i, i+1)
			}
			if len(dirs) <= history.Defaults.KeepDurable {
				return nil
			}
		}
		return ctx.Err()
	})
}

// lateFile hides a part of the only copy of the newest durable checkpoint from one
// restore. Once that is back, a restore or a verify must find the checkpoint whole.
func lateFile(r *runner) {
	hidden := filepath.Join(r.storeDir(), foreignMark+"-hidden")
	r.must(os.Mkdir(hidden, 0o700))
	for _, part := range []string{"/00/*.bundle", "/*/*.bundle", "/manifest-*", ""} {
		for _, then := range []func(id uint64){
			func(uint64) {},
			func(id uint64) { r.command(history.Verify, pb.Command_VERIFY, id) },
			func(uint64) { r.kill(r.nodes...); r.heal() },
		} {
			r.steps(2)
			id := r.drain()
			awaitSwept(r)
			paths, err := filepath.Glob(fmt.Sprint(r.storeDir(), "/checkpoints/", id, "-*", part))
			r.expect(len(paths) > 0, "files to hide", err)
			r.reallocate(func() {
				r.emptyDisks()
				r.note(history.Corrupt, "hidden files", theStore)
				for i, path := range paths {
					r.must(os.Rename(path, filepath.Join(hidden, fmt.Sprint(i))))
				}
			})
			left := bundleFiles(filepath.Join(r.storeDir(), "checkpoints"))
			left = slices.DeleteFunc(left, func(path string) bool { return !strings.Contains(path, fmt.Sprint("/", id, "-")) })
			unrestorable(r)
			findSpared(r, left)
			r.note(history.Corrupt, "hidden files", theStore)
			for i, path := range paths {
				r.must(os.Rename(filepath.Join(hidden, fmt.Sprint(i)), path))
			}
			r.heal()
			then(id)
			whole(r, id, func() { r.steps(0) })
		}
	}
	r.conclude()
}
