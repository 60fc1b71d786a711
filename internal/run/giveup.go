package run

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// giveUp tells the leader of the nodes that Slurm has taken out of the job, so that no restore waits for them.
func (r *runner) giveUp(ctx context.Context, statuses <-chan *pb.Status) {
	var told struct {
		leader string
		epoch  uint64
		nodes  int
	}
	for {
		var status *pb.Status
		select {
		case <-ctx.Done():
			return
		case status = <-statuses:
		}
		nodes := facts.ByName(status)
		gone := slices.DeleteFunc(slices.Clone(r.site.limit.Removed()), func(name string) bool {
			return nodes[name].GetUp() || !slices.Contains(r.site.hosts(), name)
		})
		if len(gone) > 0 && (told.leader != status.Leader || told.epoch != status.Epoch || told.nodes != len(gone)) &&
			r.tell(ctx, gone) {
			told.leader, told.epoch, told.nodes = status.Leader, status.Epoch, len(gone)
		}
	}
}

// tell reports whether the leader has heard that some nodes are gone.
func (r *runner) tell(ctx context.Context, gone []string) bool {
	ctx, cancel := context.WithTimeout(ctx, r.NodeWait)
	defer cancel()
	return r.carryOut(ctx, &pb.Command{Verb: pb.Command_GIVE_UP, AssumeDead: gone}).Failure == ""
}
