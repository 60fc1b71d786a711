package console

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/plainjson"
	"halyard.example/kedge/internal/ops/stored"
)

// Pin keeps checkpoint id from garbage collection. The note, if any, says why.
func (c *Console) Pin(ctx context.Context, id uint64, note string) error {
	if err := catalog.CheckNote(note); err != nil {
		return err
	}
	return c.change(ctx, &pb.Command{Verb: pb.Command_PIN, Id: id, Note: note}, func(k *pb.CheckpointInfo) string {
		if k.State == "saved" {
			return fmt.Sprintf("Pinned %s. It is not in the store yet; `kedge drain --wait` returns when it is.", named(k))
		}
		return fmt.Sprintf("Pinned %s.", named(k))
	})
}

// Unpin undoes Pin.
func (c *Console) Unpin(ctx context.Context, id uint64) error {
	return c.change(ctx, &pb.Command{Verb: pb.Command_UNPIN, Id: id}, func(k *pb.CheckpointInfo) string {
		return fmt.Sprintf("Unpinned checkpoint %d.", k.Id)
	})
}

// Drain has the newest checkpoint copied to the store next.
func (c *Console) Drain(ctx context.Context, wait bool) error {
	return c.change(ctx, &pb.Command{Verb: pb.Command_DRAIN, Wait: wait}, func(k *pb.CheckpointInfo) string {
		if k.State == "durable" {
			return fmt.Sprintf("The store holds %s: it is durable.", named(k))
		}
		return fmt.Sprintf("Draining %s; `kedge drain --wait` returns when it is durable.", named(k))
	})
}

// Rollback makes a checkpoint the one that the next run restores. It is named by its
// id, or by its step if that is set. With pinNewer, those that the job leaves behind are pinned.
func (c *Console) Rollback(ctx context.Context, id uint64, step *int64, pinNewer bool) error {
	if (id == 0) == (step == nil) {
		return fault.New(fault.Invalid, "give either a checkpoint's ID or --step; `kedge list` shows both")
	}
	return c.change(ctx, &pb.Command{Verb: pb.Command_ROLLBACK, Id: id, Step: step, PinNewer: pinNewer}, func(k *pb.CheckpointInfo) string {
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
	return c.print(plainjson.Object(k), line("%s", say(k)))
}

// doWithProgress is do, and shows how the slow commands are getting on.
func (c *Console) doWithProgress(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	if command.Wait || command.Verb == pb.Command_VERIFY {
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

// Recover rebuilds a bad store log, has the cluster serve with the nodes that it has, and lists what they hold.
func (c *Console) Recover(ctx context.Context) error {
	limited, cancel := c.limit(ctx)
	defer cancel()
	before, _, _ := ledger.LastGood(limited, c.client.Store()) // Salvage deals with a log that cannot be read
	salvaged, err := epoch.Salvage(limited, c.client.Store(), rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	if err != nil {
		return timedOut(limited, err)
	}
	if salvaged {
		c.remark("the store's log was damaged or did not match its checkpoints, and is rebuilt from their manifests. Nothing was deleted. " +
			"Pins, unpins and resets in the part that is gone must be given again; unpin what is `found by kedge recover` once you do not need it")
		if after, err := ledger.Read(limited, c.client.Store()); err == nil && after.Floor < before.GetFloor() {
			c.remark("checkpoint %d was the newest durable one, but its files are not in the store, so the job may resume from an older one. "+
				"If they are still being copied, let that finish and run `kedge recover` again", before.Floor)
		}
	}
	answer, err := c.do(ctx, &pb.Command{Verb: pb.Command_RECOVER})
	if fault.CodeOf(err) == fault.NoAgent && limited.Err() == nil {
		all, err := stored.List(limited, c.client.Store())
		if err != nil {
			return timedOut(limited, err)
		}
		c.remark("no agents are running, and the store is ready for them; if they then wait for nodes that are gone, recover again")
		return c.printList(infos(all).Checkpoints)
	} else if err != nil {
		return err
	}
	return c.printList(answer.Checkpoints)
}

// Reset deletes every checkpoint, once it is told yes: by the caller, or by a person at a terminal.
func (c *Console) Reset(ctx context.Context, yes bool) error {
	if !yes && (!isTerminal(c.In) || !c.confirm(ctx, "This deletes every checkpoint in "+c.Store+", pinned ones too. Type yes to go on: ")) {
		return fault.New(fault.Invalid, "nothing was deleted; type yes at a terminal, or give --yes, to reset the job")
	}
	if _, err := c.amend(ctx, &pb.Command{Verb: pb.Command_RESET}); err != nil {
		return err
	}
	return c.print(done, "The job has no checkpoints. Its next run starts from the beginning.\n")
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
