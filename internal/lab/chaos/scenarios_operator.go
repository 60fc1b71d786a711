package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
)

// typed is command as an operator types it, which works with no agents too. An id of 0 is left out.
func (r *runner) typed(op history.Op, id uint64, flags ...string) {
	args := append([]string{string(op), "--json"}, flags...)
	e := history.Event{Op: op, ID: int64(id)}
	if id != 0 {
		args = append(args, fmt.Sprint(id))
	}
	if op == history.Rollback {
		e.From, e.ID = e.ID, 0
	}
	r.owed(string(op), 0, func(ctx context.Context) error {
		var stderr bytes.Buffer
		cmd := r.cluster.Command(ctx, 0, r.cluster.Binary(), args...)
		cmd.Stderr = &stderr
		e = r.record.Begin(e)
		out, err := cmd.Output()
		if err == nil && op == history.Rollback {
			var made history.Entry
			err = json.Unmarshal(out, &made)
			e.ID, e.Step = made.ID, made.Step
		}
		if err != nil {
			err = fmt.Errorf("%w: %s%s", err, out, &stderr)
			e.Error = err.Error()
		}
		r.record.End(e)
		return err
	})
}

// resumes requires the next run to go on from the data of a checkpoint.
func (r *runner) resumes(want client.Info) {
	got := r.steps(0).from
	r.expect(got.Step == want.Step, fmt.Sprint("a restore of step ", want.Step), got)
}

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
	r.awaitCollected(first.ID)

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

// noAgents gives each command between allocations. The nodes then return
// with newer checkpoints than the store has, and know nothing of the command.
func (r *runner) noAgents() {
	underLoad := func(command func()) {
		r.relaunch()
		r.saving()
		r.saving()
		r.reallocate(command)
	}
	r.steps(2)
	first := r.steps(1).saved
	r.drain()
	r.reallocate(func() { r.typed(history.Pin, first.ID) })
	r.outlive()
	underLoad(func() { r.typed(history.Rollback, first.ID) })
	r.resumes(first)

	// After a crash, the command has to wait out the leader's lease.
	r.outlive()
	r.kill(r.nodes...)
	r.typed(history.Rollback, first.ID)
	r.losePower(r.storeDir())
	r.heal()
	r.resumes(first)

	// Agents that only seemed gone must go on from the command too.
	r.outlive()
	r.freeze(r.nodes...)
	r.typed(history.Rollback, first.ID)
	r.heal()
	r.resumes(first)

	underLoad(func() { r.typed(history.Unpin, first.ID) })
	r.outlive()
	r.awaitCollected(first.ID)
	underLoad(func() { r.typed(history.Reset, 0, "--yes") })
	r.resumes(client.Info{})
	r.conclude()
}

// outlive runs the job until retention would have dropped all that is now durable and not pinned.
func (r *runner) outlive() {
	r.relaunch()
	for range 4 {
		r.saving()
		saved := r.job.now().saved.ID
		r.until("a drain", 0, func(_ *job, h heard) bool { return h.durable.ID >= saved })
	}
}

func (r *runner) awaitCollected(id uint64) {
	r.awaitStatus("an unpinned checkpoint to be collected", func(s *pb.Status) string {
		if slices.ContainsFunc(s.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.Id == id }) {
			return fmt.Sprint(s.Checkpoints)
		}
		return ""
	})
}

// pinsNow returns the pinned checkpoints, oldest first.
func (r *runner) pinsNow() []*pb.CheckpointInfo {
	list := r.awaitStatus("a list", func(s *pb.Status) string { return s.Waiting }).Checkpoints
	return slices.DeleteFunc(list, func(k *pb.CheckpointInfo) bool { return !k.Pinned })
}

// pins rolls back behind pins that the store does not have yet, and moves to other nodes
// after a clean or a drain. Every pin must then restore, from the store alone.
func (r *runner) pins() {
	for _, last := range []pb.Command_Verb{pb.Command_CLEAN, pb.Command_DRAIN} {
		first := r.steps(1).saved
		r.command(history.Pin, pb.Command_PIN, first.ID)
		r.relaunch("--pin-every", "2")
		r.until("pins from the job", 0, func(_ *job, h heard) bool { return h.saved.Step > first.Step+10 })
		r.wipe(r.leadersRack()...)
		r.stop()
		r.heal()
		r.command(history.Rollback, pb.Command_ROLLBACK, first.ID)
		r.steps(2)
		r.kill(r.leader()...)
		r.heal()
		pins := r.pinsNow()
		r.expect(slices.ContainsFunc(pins, func(k *pb.CheckpointInfo) bool { return k.State == "saved" }), "a pin that is still to drain", pins)
		r.owed(last.String(), 0, func(ctx context.Context) error {
			return r.do(ctx, history.Drain, &pb.Command{Verb: last, Wait: true})
		})
		r.reallocate(func() {
			r.emptyDisks()
			r.losePower(r.storeDir())
		})
		r.owed("a list", 0, func(ctx context.Context) error { return r.list(ctx, nil) })
		for _, k := range pins {
			r.command(history.Rollback, pb.Command_ROLLBACK, k.Id)
			r.resumes(client.Info{Step: k.Step})
		}
		r.unpinAll()
	}
	r.conclude()
}

// strandedPins loses the nodes before their pins have drained. No drain may pass over that in silence.
func (r *runner) strandedPins() {
	r.warmUp()
	r.relaunch("--pin-every", "1")
	from := r.until("a restore", 0, func(_ *job, h heard) bool { return h.started == r.ranks }).from
	r.until("pins from the job", 0, func(_ *job, h heard) bool { return h.saved.Step > from.Step+6 })
	r.reallocate(r.emptyDisks)
	r.steps(1)
	for _, verb := range []pb.Command_Verb{pb.Command_DRAIN, pb.Command_CLEAN} {
		r.owed("a refusal to "+verb.String(), 0, func(ctx context.Context) error {
			err := r.do(ctx, history.Drain, &pb.Command{Verb: verb, Wait: true})
			if errcode.CodeOf(err) != errcode.Lost {
				return errors.Join(errors.New("it did not say that pins are lost"), err, r.list(ctx, nil))
			}
			return nil
		})
	}
	r.unpinAll()
	r.drain()
	r.conclude()
}

// recoverMinority goes on with a third of the nodes, which takes the operator's word.
func (r *runner) recoverMinority() {
	r.warmUp()
	r.wipe(slices.Concat(r.racks[2:]...)...)
	r.kill(r.nodes...)
	r.revive(slices.Concat(r.racks[:2]...))
	r.typed(history.Recover, 0)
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
