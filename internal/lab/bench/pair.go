package bench

import (
	"context"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/local"
)

// pairDrainTime is that of a large cluster, whose nodes share the store.
const pairDrainTime = 2000 * time.Second

// Pair measures the cost of a GiB on one node with ranks and one that only holds
// its copies. Of all shapes, that leaves most of a machine for the state.
func Pair(ctx context.Context, cfg Config) (*Report, error) {
	if cfg.Nodes != 1 {
		return nil, errcode.New(errcode.Invalid, "a pair has one node with ranks; leave out --nodes")
	}
	cfg.Racks, cfg.holders = 2, 1
	if err := cfg.complete(pairDrainTime); err != nil {
		return nil, err
	}
	return run(ctx, "pair", cfg, nil, func(b *bench, ctx context.Context) error {
		owner, err := b.follower(ctx)
		if err != nil {
			return err
		}
		for rank := range b.place {
			b.place[rank] = owner
		}
		var newest saved
		err = b.withTeam(ctx, func(t *team) (err error) {
			newest, err = t.measurePair()
			return err
		})
		if err != nil {
			return err
		}
		if _, err := b.measureRestore(ctx, "restore, own memory", newest, false); err != nil {
			return err
		}
		b.noteMemory()
		if err := b.cluster.Wipe(local.NodeName(owner)); err != nil {
			return err
		}
		if err := b.restart(ctx); err != nil {
			return err
		}
		if _, err := b.measureRestore(ctx, "restore, node lost", newest, false); err != nil {
			return err
		}
		for _, f := range b.report.Figures {
			if f.Unit == Seconds {
				b.report.add(f.Name+", per GiB", Seconds, f.Median/float64(b.stateBytes())*(1<<30))
			}
		}
		return nil
	})
}

func (t *team) measurePair() (newest saved, err error) {
	if err := t.floors(floorMemcpy, floorSocket, floorDiskWrite, floorDiskRead); err != nil {
		return newest, err
	}
	if err := t.open(); err != nil {
		return newest, err
	}
	for range t.Repeats {
		if _, err := t.step(opStep, false); err != nil {
			return newest, err
		}
		before := t.agentSeconds()
		if newest, err = t.save(); err != nil {
			return newest, err
		}
		t.report.note("snapshots by %s: %s", newest.round[0].Mode, newest.round[0].Reason)
		t.report.add("pause", Seconds, newest.slowest(func(r reply) time.Duration { return r.Pause }))
		t.report.add("time to saved", Seconds, newest.toSaved())
		t.report.add("both agents' processor time", Seconds, 2*(t.agentSeconds()-before))
	}
	return newest, nil
}
