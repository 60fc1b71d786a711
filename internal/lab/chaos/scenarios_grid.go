package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/reader"
)

// anyLayout gives three launches in four a new number of ranks and a new decomposition.
func anyLayout(r *runner) {
	if r.gridLayout == 0 || r.rand.IntN(4) > 0 {
		r.ranks, r.gridLayout = 1+r.rand.IntN(13), 1+r.rand.Uint64N(1000)
	}
}

// reshard changes the layout after failures, in the middle of restores, and with only the store left.
func reshard(r *runner) {
	warmUp(r)
	for _, name := range []string{"kill-node", "wipe-rack", "kill-leader", "cut-data", "spoil-rack", "freeze-node", "power-cut", "wipe-all"} {
		episode(r, kindNamed(name), pick(r, phases[:len(phases)-1]))
		episode(r, kindNamed(name), phases[len(phases)-1])
	}
	r.steps(1)
	r.drain()
	r.reallocate(r.emptyDisks)
	r.conclude()
	pins := pinsNow(r)
	r.expect(len(pins) == 0, "no pin, since no cell was lost and no NaN gained", pins)
}

// readArrays records what the reader finds in each durable checkpoint of a job that has ended.
func readArrays(r *runner) {
	r.drain()
	for _, k := range r.awaitStatus("a list", func(s *pb.Status) string { return s.Waiting }).Checkpoints {
		if k.State != "durable" {
			continue
		}
		r.owed("global arrays from the store", 0, func(ctx context.Context) error {
			err := readArraysOf(r, ctx, k.Id)
			// It may have been collected since it was listed. The checker judges whether that was right.
			var now []history.Entry
			if err != nil && r.list(ctx, &now) == nil && !slices.ContainsFunc(now, func(x history.Entry) bool { return x.ID == int64(k.Id) }) {
				return nil
			}
			return err
		})
	}
}

func readArraysOf(r *runner, ctx context.Context, id uint64) error {
	c, err := reader.Open(ctx, r.cluster.Store(), id)
	if err != nil {
		return err
	}
	defer c.Close()
	ice := wholeArray(iceShape)
	ice.Fortran = true
	g := &grid{ocean: newTile[float64](wholeArray(oceanShape)), ice: []*tile[float32]{newTile[float32](ice)}}
	err = errors.Join(c.ReadAt(ctx, 0, "moment", client.Bytes(g.moment[:]), 0),
		c.ReadArray(ctx, "ocean", reader.Slice{}, client.Bytes(g.ocean.data)),
		c.ReadArray(ctx, "ice", reader.Slice{Fortran: true}, client.Bytes(g.ice[0].data)))
	if err == nil {
		r.record.Note(history.Event{Op: history.Arrays, ID: int64(c.ID), Step: c.Step, Digest: g.shard(), Global: true})
	}
	return err
}

// thinning tells only the first allocation of a rule, which must outlast leaders, disks and allocations.
func thinning(term history.Event) func(*runner) {
	return func(r *runner) {
		r.record.Note(term)
		warmUp(r)
		for _, kinds := range [][]string{{"kill-leader", "kill-store", "wipe-rack", "freeze-leader"}, {"power-cut", "cut-leader", "wipe-all"}, {"kill-voters", "old-disk-all"}} {
			for _, name := range kinds {
				episode(r, kindNamed(name), pick(r, phases))
				outlive(r)
			}
			r.steps(1)
			r.drain()
			r.flags = nil
			r.reallocate(func() {
				r.emptyDisks()
				r.losePower(r.storeDir())
			})
			outlive(r)
		}
		r.conclude()
		kept := r.awaitStatus("a list", func(s *pb.Status) string { return s.Waiting }).Checkpoints
		r.expect(len(kept) >= term.Size && len(kept) <= term.Size+4, "what the rule names, and little else", kept)
	}
}

var (
	bySteps = history.Event{Op: history.Rule, Step: 10, Size: 6}
	byTime  = history.Event{Op: history.Rule, Every: 3 * time.Second, Size: 6}
)

// blowUps strikes as the first checkpoint with more NaNs is taken or saved. The last
// clean one must be pinned all the same, and must restore from the store much later.
func blowUps(r *runner) {
	for _, name := range []string{"kill-leader", "power-cut", "wipe-rack", "freeze-leader", "kill-store"} {
		clean := r.steps(2).saved
		r.nansFrom = clean.Step + 4
		strike := kindNamed(name).aim(r)
		r.relaunch("--lockstep")
		saved := r.rand.IntN(3) > 0
		r.until("the blow-up", 0, func(_ *job, h heard) bool {
			if h.saved.Step < r.nansFrom {
				clean = later(clean, h.saved)
			}
			return h.saved.Step >= r.nansFrom || !saved && h.called >= r.nansFrom
		})
		strike()
		r.stop()
		r.heal()
		outlive(r)
		pins := pinsNow(r)
		r.expect(len(pins) == 1 && pins[0].Step >= clean.Step && pins[0].Step < r.nansFrom, fmt.Sprint("one pin, on the last clean step before ", r.nansFrom), pins)
		r.record.Note(history.Event{Op: history.Pin, ID: int64(pins[0].Id)})
		r.steps(1)
		r.drain()
		r.reallocate(r.emptyDisks)
		r.nansFrom = 0
		r.command(history.Rollback, pb.Command_ROLLBACK, pins[0].Id)
		resumes(r, client.Info{Step: pins[0].Step})
		unpinAll(r)
		r.settle()
	}
	r.conclude()
	pins := pinsNow(r)
	r.expect(len(pins) == 0, "no pin for a model that is well", pins)
}
