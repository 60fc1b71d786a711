package console

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/plainjson"
)

// Pin keeps checkpoint id from garbage collection. The note, if any, says why.
func (c *Console) Pin(ctx context.Context, id uint64, note string) error {
	if err := catalog.CheckNote(note); err != nil {
		return err
	}
	return c.change(ctx, &pb.Command{Verb: pb.Command_PIN, Id: id, Note: note}, func(k *pb.CheckpointInfo) string {
		if k.State == pb.StateSaved {
			return fmt.Sprintf("Pinned %s. It is not in the store yet; `kedge drain --wait` returns when it is.", named(k))
		}
		return fmt.Sprintf("Pinned %s.", named(k))
	})
}

// Unpin undoes Pin.
func (c *Console) Unpin(ctx context.Context, id uint64) error {
	err := c.change(ctx, &pb.Command{Verb: pb.Command_UNPIN, Id: id}, func(k *pb.CheckpointInfo) string {
		if k.State == "deleted" {
			return fmt.Sprintf("Unpinned checkpoint %d. Nothing else kept it, so it is deleted.", k.Id)
		}
		return fmt.Sprintf("Unpinned checkpoint %d.", k.Id)
	})
	if errcode.CodeOf(err) == errcode.NoRoom {
		return fmt.Errorf("%w. But even an unpin needs some room. If the quota cannot be raised, and the job can do without checkpoint %d, "+
			"stop the agents, delete the .bundle files under checkpoints/%d-* yourself, and run this again once the store has counted that", err, id, id)
	}
	return err
}

// GiveUpMissed gives up the pins that were skipped.
func (c *Console) GiveUpMissed(ctx context.Context) error {
	if _, err := c.amend(ctx, &pb.Command{Verb: pb.Command_UNPIN, Missed: true}); err != nil {
		return err
	}
	return c.print(done, line("The pins that were skipped are given up."))
}

// Drain has the newest checkpoint copied to the store next.
func (c *Console) Drain(ctx context.Context, wait bool) error {
	return c.change(ctx, &pb.Command{Verb: pb.Command_DRAIN, Wait: wait}, func(k *pb.CheckpointInfo) string {
		if k.State == pb.StateDurable {
			return fmt.Sprintf("The store holds %s: it is durable.", named(k))
		}
		return fmt.Sprintf("Draining %s; `kedge drain --wait` returns when it is durable.", named(k))
	})
}

// Rollback makes a checkpoint the one that the next run restores. It is named by its
// id, or by its step if that is set. With pinNewer, those that the job leaves behind are pinned.
func (c *Console) Rollback(ctx context.Context, id uint64, step *int64, pinNewer bool) error {
	return c.change(ctx, &pb.Command{Verb: pb.Command_ROLLBACK, Id: id, Step: step, PinNewer: pinNewer}, func(k *pb.CheckpointInfo) string {
		if k.State == "deleted" || k.PassedOver {
			return "The rollback has taken effect, and the job has changed since; `kedge list` shows its checkpoints."
		}
		return fmt.Sprintf("The next run restores %s, which has the data of checkpoint %d.", named(k), cmp.Or(id, k.Parent))
	})
}

// change sends a command that is answered with one checkpoint, and prints that.
func (c *Console) change(ctx context.Context, command *pb.Command, say func(*pb.CheckpointInfo) string) error {
	do := c.amend
	if command.Verb == pb.Command_DRAIN || command.Verb == pb.Command_CLEAN {
		do = c.doWithProgress
	}
	answer, err := do(ctx, command)
	if err != nil {
		return err
	}
	// An unpinned checkpoint can be collected before the answer leaves.
	k := &pb.CheckpointInfo{Id: command.Id, State: "deleted"}
	if len(answer.Checkpoints) > 0 {
		k = answer.Checkpoints[0]
	}
	if err := c.print(plainjson.Object(k), line("%s", say(k))); err != nil || !command.Wait {
		return err
	}
	return c.failForMissed(ctx, k.Id)
}

// failForMissed ends a command that has waited for a drain up to checkpoint last. What was missed or is out of reach has left nothing to wait for.
func (c *Console) failForMissed(ctx context.Context, last uint64) error {
	answer, err := c.do(ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: true})
	if err != nil {
		return fmt.Errorf("it is not known whether every pin was saved: %w", err)
	}
	var steps []int64
	for _, m := range answer.Status.GetMissedPins() {
		steps = append(steps, m.Step)
	}
	if steps == nil {
		return operator.Stranded(answer.Status, last)
	}
	return errcode.New(errcode.Unsafe, "the store lacks the pins of steps %v, which were skipped; `kedge status` says why. "+
		"To get them, roll back and run again, or give them up with `kedge unpin --missed`", steps)
}

// doWithProgress is do, and shows how the slow commands are getting on.
func (c *Console) doWithProgress(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	if command.Wait && command.Verb != pb.Command_LIST || command.Verb == pb.Command_VERIFY {
		defer c.showProgress(ctx, func(ctx context.Context) progress {
			s, err := c.Look(ctx, false)
			switch d := s.GetDrain(); {
			case err != nil:
				return progress{what: "looking for the leader"}
			case s.Waiting != "":
				return progress{what: "waiting: " + s.Waiting}
			case s.StoreError != "":
				return progress{what: "the store fails: " + s.StoreError}
			case command.Verb == pb.Command_VERIFY, command.Verb == pb.Command_CLEAN && s.VerifyBytes > 0:
				return progress{what: "verifying", done: s.VerifyBytesDone, total: s.VerifyBytes}
			case d.GetId() == 0:
				return progress{what: "waiting for the newest checkpoint"}
			default:
				return progress{fmt.Sprint("draining ", d.Id), d.BytesDone, d.Bytes, d.BytesPerS}
			}
		})()
	}
	return c.do(ctx, command)
}

var done = map[string]bool{"ok": true}

// Halt advises the current run to stop.
func (c *Console) Halt(ctx context.Context) error {
	if _, err := c.do(ctx, &pb.Command{Verb: pb.Command_HALT}); err != nil {
		return err
	}
	return c.print(done, "The run is advised to take a last checkpoint and exit.\n")
}

// Reset deletes every checkpoint, once it is told yes: by the caller, or by a person at a terminal.
func (c *Console) Reset(ctx context.Context, yes bool) error {
	if !yes && (!isTerminal(c.In) || !c.confirm(ctx, "This deletes every checkpoint in "+c.Store+", pinned ones too. Type yes to go on: ")) {
		return errcode.New(errcode.Invalid, "nothing was deleted; type yes at a terminal, or give --yes, to reset the job")
	}
	if _, err := c.amend(ctx, &pb.Command{Verb: pb.Command_RESET}); err != nil {
		return err
	}
	return c.print(done, "The job has no checkpoints. Its next run starts from the beginning, or from any restart files of its own that you leave in place.\n")
}

func (c *Console) confirm(ctx context.Context, question string) bool {
	fmt.Fprint(c.Err, Printable(question))
	reply := make(chan string, 1)
	go func() {
		text, _ := bufio.NewReader(c.In).ReadString('\n')
		reply <- strings.ToLower(strings.TrimSpace(text))
	}()
	select {
	case text := <-reply:
		return text == "yes" || text == "y"
	case <-ctx.Done():
		return false
	}
}
