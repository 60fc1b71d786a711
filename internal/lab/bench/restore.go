package bench

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/figures"
	"halyard.example/kedge/internal/launch/local"
)

// drainSteps is how many steps one drain takes by default, where the benchmark waits for drains.
const drainSteps = 4

// Restore measures a restore from each tier, from the ranks' first call to
// kedge_open until all have verified bytes.
func Restore(ctx context.Context, cfg Config) (*Report, error) {
	if err := cfg.complete(drainSteps * cfg.Step); err != nil {
		return nil, err
	}
	return run(ctx, "restore", cfg, nil, func(b *bench, ctx context.Context) error {
		newest, err := b.firstSave(ctx, floorMemcpy, floorSocket, floorDiskWrite, floorDiskRead, floorStoreWrite, floorStoreRead)
		if err != nil {
			return err
		}
		cases := []struct {
			name, floor string
			harm        func(context.Context) error
		}{
			{"restore, own memory", floorMemcpy, func(context.Context) error { return nil }},
			{"restore, node lost", floorSocket, b.loseNode},
			{"restore, own disk", floorDiskRead, b.cutPower},
			{"restore, cold", floorStoreRead, b.newAllocation},
		}
		for range b.Repeats {
			for _, c := range cases {
				if c.floor == floorDiskRead && b.Diskless {
					continue
				}
				if err := c.harm(ctx); err != nil {
					return err
				}
				if newest, err = b.measureRestore(ctx, c.name, newest, true); err != nil {
					return err
				}
			}
		}
		for _, c := range cases {
			b.report.compare(c.name, c.floor)
		}
		return nil
	})
}

// firstSave measures some floors, and leaves a saved checkpoint.
func (b *bench) firstSave(ctx context.Context, floors ...string) (newest saved, err error) {
	err = b.withTeam(ctx, func(t *team) (err error) {
		if err := t.floors(floors...); err != nil {
			return err
		}
		if _, err := t.ask(request{Op: opOpen}); err != nil {
			return err
		}
		newest, err = t.save()
		return err
	})
	return newest, err
}

// measureRestore restores want in a new run. With saveAgain the run then saves
// fresh data, and that checkpoint is returned.
func (b *bench) measureRestore(ctx context.Context, name string, want saved, saveAgain bool) (next saved, err error) {
	err = b.withTeam(ctx, func(t *team) error {
		replies, err := t.restore(want)
		if err != nil {
			return err
		}
		event, err := b.cluster.AwaitEvent(ctx, "restore", want.id)
		if err != nil {
			return err
		}
		b.report.add(name, Seconds, replies.took())
		b.report.note("%s: %s", name, figures.Tiers(event.GetTiers()))
		if !saveAgain {
			return nil
		}
		if _, err := t.step(opStep, false); err != nil {
			return err
		}
		next, err = t.save()
		return err
	})
	return next, err
}

// loseNode puts an empty node in the place of one that does not lead.
func (b *bench) loseNode(ctx context.Context) error {
	victim, err := b.follower(ctx)
	if err != nil {
		return err
	}
	if err := b.cluster.Wipe(local.NodeName(victim)); err != nil {
		return err
	}
	return b.restart(ctx)
}

// follower returns a node with ranks that is not the leader.
func (b *bench) follower(ctx context.Context) (int, error) {
	status, err := b.cluster.Status(ctx)
	if status.GetLeader() == local.NodeName(0) {
		return 1, err
	}
	return 0, err
}

func (b *bench) cutPower(ctx context.Context) error {
	b.noteMemory()
	if err := errors.Join(b.cluster.Kill("all"), evict(b.cluster.Dir())); err != nil {
		return err
	}
	return b.restart(ctx)
}

func (b *bench) restart(ctx context.Context) error {
	if err := b.cluster.Start(ctx, "all"); err != nil {
		return err
	}
	return b.cluster.WaitReady(ctx)
}

func (b *bench) drain(ctx context.Context) error {
	_, err := b.cluster.Do(ctx, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	return err
}

func (b *bench) newAllocation(ctx context.Context) (err error) {
	if err := b.drain(ctx); err != nil {
		return err
	}
	b.noteMemory()
	if err := errors.Join(b.cluster.Down(), b.cluster.Wipe("all"), evict(b.cluster.StoreDir())); err != nil {
		return err
	}
	b.cluster, err = local.Up(ctx, b.setup)
	return err
}

// evict drops the files under dir from the page cache, as a power cut would.
func evict(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	})
}
