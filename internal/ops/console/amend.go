package console

import (
	"context"
	"errors"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/epoch"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/ops/stored"
	"halyard.example/kedge/internal/store"
)

// amend has the leader carry out a pin, an unpin, a rollback, a reset or a new rule. With no agents, it does so on the store alone.
func (c *Console) amend(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	glance, stop := context.WithTimeout(ctx, glanceTimeout)
	settle, _ := store.SettleTime(glance, c.client.Store()) // a leader can be reached while the store is down
	stop()
	answer, err := c.carryOut(ctx, command)
	if err == nil && settle > 0 {
		err = c.awaitSettled(ctx)
	}
	return answer, err
}

// awaitSettled comes after every command's writes. It returns once no power cut at the store can take the log's newest entry.
// That wait does not count towards --timeout.
func (c *Console) awaitSettled(ctx context.Context) error {
	limited, cancel := c.limit(ctx)
	defer cancel()
	settle, err := store.SettleTime(limited, c.client.Store())
	if err != nil || settle == 0 {
		return timedOut(limited, err)
	}
	top := func() (uint64, error) {
		ctx, cancel := c.limit(ctx)
		defer cancel()
		number, err := ledger.Top(ctx, c.client.Store())
		return number, timedOut(ctx, err)
	}
	before, err := top()
	if err != nil {
		return err
	}
	c.remark("the change is made; waiting %v, until a power cut at the store can no longer undo it", settle)
	if !rpc.Sleep(ctx, settle) {
		return ctx.Err()
	}
	after, err := top()
	if err == nil && after < before {
		return errcode.New(errcode.Unreachable, "the store has lost the end of its log, so give the command again")
	}
	return err
}

func (c *Console) carryOut(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	operator.Stamp(command)
	for ended := c.ended; ; ended = false {
		visitor := epoch.NewVisitor(c.client.Store())
		glance, stop := context.WithTimeout(ctx, glanceTimeout)
		vacant, _ := visitor.Look(glance) // a leader can be reached while the store is down
		stop()
		var unasked error
		if ended {
			visitor.SkipLease()
		} else if !vacant {
			var answer *pb.Answer
			if answer, unasked = c.client.Change(ctx, command); errcode.CodeOf(unasked) != errcode.NoAgent || ctx.Err() != nil {
				return answer, unasked
			}
		}
		if err := c.checkWriter(ctx); err != nil {
			return nil, err
		}
		offStore := c.stateOffStore(ctx, command)
		id, err := visitor.Do(ctx, command)
		if errors.Is(err, ledger.ErrFenced) {
			continue // agents have just started
		} else if errcode.CodeOf(err) == errcode.NoAgent && errors.Is(unasked, creds.ErrOtherKey) {
			return nil, unasked
		} else if err != nil {
			return nil, timedOut(ctx, err)
		}
		c.remark("no agents are running, so this was done on the store; the next ones go on from it")
		if offStore != "" {
			c.remark("the store does not have it; if the rule names it and its nodes are gone, unpin it again while agents are running")
			return &pb.Answer{Checkpoints: []*pb.CheckpointInfo{{Id: id, State: offStore}}}, nil
		}
		list := stored.List
		if command.Verb == pb.Command_UNPIN { // its manifest may hang
			list = stored.Glance
		}
		all, err := list(ctx, c.client.Store())
		return infos(slices.DeleteFunc(all, func(k *stored.Checkpoint) bool { return k.Info.Id != id })), timedOut(ctx, err)
	}
}

// stateOffStore returns the state of a checkpoint that is to be unpinned, if the store does not have it. Only agents can delete that.
func (c *Console) stateOffStore(ctx context.Context, command *pb.Command) string {
	if command.Verb != pb.Command_UNPIN || command.Missed {
		return ""
	}
	switch entry, err := ledger.Read(ctx, c.client.Store()); {
	case err != nil, ledger.Lists(entry, command.Id): // the command itself reports a log that cannot be read
		return ""
	case slices.Contains(entry.Pins, command.Id):
		return "saved"
	}
	return "unknown"
}

// checkWriter comes before every write to a store. It refuses one that is another user's, in whole or in part.
func (c *Console) checkWriter(ctx context.Context) error {
	st := c.client.Store()
	err := store.CheckWriter(ctx, st, creds.Key)
	if err == nil {
		err = store.CheckOwn(ctx, st)
	}
	return timedOut(ctx, err)
}

func infos(all []*stored.Checkpoint) *pb.Answer {
	answer := &pb.Answer{}
	for _, k := range all {
		answer.Checkpoints = append(answer.Checkpoints, k.Info)
	}
	return answer
}
