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
func typed(r *runner, op history.Op, id uint64, flags ...string) {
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
func resumes(r *runner, want client.Info) {
	got := r.steps(0).from
	r.expect(got.Step == want.Step, fmt.Sprint("a restore of step ", want.Step), got)
}

// operate pins, rolls back and resets, with failures between.
func operate(r *runner) {
	first := r.steps(2).saved
	r.command(history.Pin, pb.Command_PIN, first.ID)
	r.relaunch("--pin-every", "5")
	r.until("pins from the job", 0, func(_ *job, h heard) bool { return h.saved.Step > 11 })
	loseRack(r, leadersRack(r))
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
	awaitCollected(r, first.ID)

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
func noAgents(r *runner) {
	underLoad := func(command func()) {
		r.relaunch()
		r.saving()
		r.saving()
		r.reallocate(command)
	}
	r.steps(2)
	first := r.steps(1).saved
	r.drain()
	r.reallocate(func() { typed(r, history.Pin, first.ID) })
	outlive(r)
	underLoad(func() { typed(r, history.Rollback, first.ID) })
	resumes(r, first)

	// After a crash, the command has to wait out the leader's lease.
	outlive(r)
	r.kill(r.nodes...)
	typed(r, history.Rollback, first.ID)
	r.losePower(r.storeDir())
	r.heal()
	resumes(r, first)

	// Agents that only seemed gone must go on from the command too.
	outlive(r)
	r.freeze(r.nodes...)
	typed(r, history.Rollback, first.ID)
	r.heal()
	resumes(r, first)

	underLoad(func() { typed(r, history.Unpin, first.ID) })
	outlive(r)
	awaitCollected(r, first.ID)
	underLoad(func() { typed(r, history.Reset, 0, "--yes") })
	resumes(r, client.Info{})
	r.conclude()
}

// outlive runs the job until retention would have dropped all that is now durable and not pinned.
func outlive(r *runner) {
	r.relaunch()
	for range 4 {
		r.saving()
		saved := r.job.now().saved.ID
		r.until("a drain", 0, func(_ *job, h heard) bool { return h.durable.ID >= saved })
	}
}

func awaitCollected(r *runner, id uint64) {
	r.awaitStatus("an unpinned checkpoint to be collected", func(s *pb.Status) string {
		if slices.ContainsFunc(s.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.Id == id }) {
			return fmt.Sprint(s.Checkpoints)
		}
		return ""
	})
}

// pinsNow returns the pinned checkpoints, oldest first.
func pinsNow(r *runner) []*pb.CheckpointInfo {
	list := r.awaitStatus("a list", func(s *pb.Status) string { return s.Waiting }).Checkpoints
	return slices.DeleteFunc(list, func(k *pb.CheckpointInfo) bool { return !k.Pinned })
}

// pins rolls back behind pins that the store does not have yet, and moves to other nodes
// after a clean or a drain. Every pin must then restore, from the store alone.
func pins(r *runner) {
	for _, last := range []pb.Command_Verb{pb.Command_CLEAN, pb.Command_DRAIN} {
		first := r.steps(1).saved
		r.command(history.Pin, pb.Command_PIN, first.ID)
		r.relaunch("--pin-every", "2")
		r.until("pins from the job", 0, func(_ *job, h heard) bool { return h.saved.Step > first.Step+10 })
		r.wipe(leadersRack(r)...)
		r.stop()
		r.heal()
		r.command(history.Rollback, pb.Command_ROLLBACK, first.ID)
		r.steps(2)
		r.kill(r.leader()...)
		r.heal()
		pins := pinsNow(r)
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
			resumes(r, client.Info{Step: k.Step})
		}
		unpinAll(r)
	}
	r.conclude()
}

// strandedPins loses the nodes before their pins have drained. No drain may pass over that in silence.
func strandedPins(r *runner) {
	warmUp(r)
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
	unpinAll(r)
	r.drain()
	r.conclude()
}

// recoverMinority goes on with a third of the nodes, which takes the operator's word.
func recoverMinority(r *runner) {
	warmUp(r)
	r.wipe(slices.Concat(r.racks[2:]...)...)
	r.kill(r.nodes...)
	r.revive(slices.Concat(r.racks[:2]...))
	typed(r, history.Recover, 0)
	r.relaunch()
	r.saving()
	r.heal()
	r.recovered()
	r.conclude()
}

// allocations moves the job from one allocation to the next, on the same disks and on new ones.
func allocations(r *runner) {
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
