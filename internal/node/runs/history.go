package runs

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/snapshot"
)

// Label implements snapshot.Historian.
func (k *rank) Label(seq uint64, label string) {
	k.host.Lock()
	defer k.host.Unlock()
	k.run.label, k.run.labelSeq = label, seq
}

// Kept implements snapshot.Historian.
func (k *rank) Kept(ctx context.Context) (kept []snapshot.Kept, err error) {
	err = k.host.withLeader(ctx, func(_ *operator.Client, all []*pb.CheckpointInfo) error {
		for _, c := range all {
			kept = append(kept, snapshot.Kept{
				Info: snapshot.Info{ID: c.Id, Step: c.Step}, Label: c.Label, Durable: c.State == "durable", PassedOver: c.PassedOver,
			})
		}
		return nil
	})
	return kept, err
}

// RollBack implements snapshot.Historian.
func (k *rank) RollBack(ctx context.Context, id uint64) error {
	return k.host.withLeader(ctx, func(leader *operator.Client, all []*pb.CheckpointInfo) error {
		at := slices.IndexFunc(all, func(c *pb.CheckpointInfo) bool { return c.Id == id })
		if at < 0 {
			return errcode.New(errcode.Invalid, "checkpoint %d is no longer kept; `kedge list` shows those that are", id)
		}
		// The target is pinned too, since it would be collected as the newer ones become durable.
		var commands []*pb.Command
		for _, c := range all[at:] {
			if !c.Pinned {
				commands = append(commands, &pb.Command{Verb: pb.Command_PIN, Id: c.Id})
			}
		}
		commands = append(commands, &pb.Command{Verb: pb.Command_ROLLBACK, Id: id})
		if !all[at].Pinned {
			commands = append(commands, &pb.Command{Verb: pb.Command_UNPIN, Id: id})
		}
		for _, command := range commands {
			if _, err := leader.Do(ctx, command); err != nil {
				return err
			}
		}
		return nil
	})
}

// withLeader gives use an operator's connection, and the checkpoints that are not lost.
func (host *Host) withLeader(ctx context.Context, use func(*operator.Client, []*pb.CheckpointInfo) error) error {
	leader, err := operator.Dial(ctx, host.config.Store)
	if err != nil {
		return err
	}
	defer leader.Close()
	answer, err := leader.Do(ctx, &pb.Command{Verb: pb.Command_LIST})
	if err != nil {
		return err
	}
	return use(leader, slices.DeleteFunc(answer.Checkpoints, func(c *pb.CheckpointInfo) bool { return c.State == "lost" }))
}

// History implements snapshot.HasHistory.
func (k *rank) History() snapshot.Historian { return k }
