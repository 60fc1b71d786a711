package runs

import (
	"context"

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
	answer, err := k.host.command(ctx, &pb.Command{Verb: pb.Command_LIST, Wait: true, AfterRollback: true})
	for _, c := range answer.GetCheckpoints() {
		if c.State != pb.StateLost {
			kept = append(kept, snapshot.Kept{
				Info: snapshot.Info{ID: c.Id, Step: c.Step}, Label: c.Label, Durable: c.State == pb.StateDurable, PassedOver: c.PassedOver,
				VersionOf: c.Versions.Of,
			})
		}
	}
	return kept, err
}

// RollBack implements snapshot.Historian.
func (k *rank) RollBack(ctx context.Context, id uint64) error {
	_, err := k.host.command(ctx, &pb.Command{Verb: pb.Command_ROLLBACK, Id: id, PinNewer: true, RunId: k.run.id})
	return err
}

// command sends the leader a command, as an operator would.
func (host *Host) command(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	leader, err := operator.Dial(ctx, host.config.Store)
	if err != nil {
		return nil, err
	}
	defer leader.Close()
	return leader.Do(ctx, command)
}

// History implements snapshot.HasHistory.
func (k *rank) History() snapshot.Historian { return k }
