package chaos

import (
	"context"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
)

// operate pins, rolls back and resets, with failures between.
func (r *runner) operate() {
	first := r.steps(2).saved
	r.command(history.Pin, pb.Command_PIN, first.ID)
	r.relaunch("--pin-every", "5")
	r.until("pins from the job", 0, func(_ *job, h heard) bool { return h.saved.Step > 11 })
	r.loseRack(r.leadersRack())
	r.settle()
	r.kill(r.nodes...)
	r.heal()
	r.steps(4)
	r.drain()

	r.command(history.Rollback, pb.Command_ROLLBACK, first.ID)
	r.kill(r.leader()...)
	r.heal()
	got := r.restored().from
	r.expect(got.Step == first.Step, fmt.Sprint("step ", first.Step, " after a rollback"), got)
	r.saving()
	r.command(history.Unpin, pb.Command_UNPIN, first.ID)
	r.awaitStatus("an unpinned checkpoint to be collected", func(s *pb.Status) string {
		if slices.ContainsFunc(s.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.Id == first.ID }) {
			return fmt.Sprint(s.Checkpoints)
		}
		return ""
	})

	r.steps(1)
	bringBack := r.keepDisks(r.nodes...)
	r.settle()
	r.command(history.Reset, pb.Command_RESET, 0)
	bringBack()
	r.heal()
	got = r.restored().from
	r.expect(got.ID == 0, "no checkpoint after a reset", got)
	r.saving()
	r.conclude()
}

// recoverMinority goes on with a third of the nodes, which takes the operator's word.
func (r *runner) recoverMinority() {
	r.warmUp()
	r.wipe(slices.Concat(r.racks[2:]...)...)
	r.kill(r.nodes...)
	r.revive(slices.Concat(r.racks[:2]...))
	r.owed("recover", 0, func(ctx context.Context) error {
		e := r.record.Begin(history.Event{Op: history.Recover})
		defer r.record.End(e)
		out, err := r.cluster.Command(ctx, 0, r.cluster.Binary(), "recover").CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
	r.relaunch()
	r.saving()
	r.heal()
	r.recovered()
	r.conclude()
}

// allocations moves the job from one allocation to the next, on the same disks and on new ones.
func (r *runner) allocations() {
	for _, between := range []func(){r.emptyDisks, func() {}, r.emptyDisks} {
		r.steps(3)
		r.drain()
		r.steps(1)
		r.reallocate(func() {
			between()
			r.losePower(r.storeDir())
		})
	}
	r.conclude()
}
