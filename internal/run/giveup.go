package run

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
)

// giveUp tells the leader of the nodes that Slurm has taken out of the job, so that no
// restore waits for them. It asks Slurm only while some other node of the job is down.
func (r *runner) giveUp(ctx context.Context, statuses <-chan *pb.Status) {
	var gone []string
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
		down := slices.DeleteFunc(slices.Clone(r.site.hosts()), func(name string) bool { return nodes[name].GetUp() })
		asking := slices.ContainsFunc(down, func(name string) bool { return !slices.Contains(gone, name) })
		if asking {
			// No answer, as from a controller that is away, gives up nobody.
			if hosts, _ := slurm.HostsLeft(ctx); len(hosts) > 0 {
				gone = slices.DeleteFunc(down, func(name string) bool { return slices.Contains(hosts, name) })
			}
		}
		if len(gone) > 0 && (told.leader != status.Leader || told.epoch != status.Epoch || told.nodes != len(gone)) &&
			r.tell(ctx, gone) {
			told.leader, told.epoch, told.nodes = status.Leader, status.Epoch, len(gone)
		}
		if asking {
			select {
			case <-ctx.Done():
			case <-tick.After(waits.SlurmEvery):
			}
		}
	}
}

// tell reports whether the leader has heard that some nodes are gone.
func (r *runner) tell(ctx context.Context, gone []string) bool {
	ctx, cancel := context.WithTimeout(ctx, r.NodeWait)
	defer cancel()
	return r.carryOut(ctx, &pb.Command{Verb: pb.Command_GIVE_UP, AssumeDead: gone}).Failure == ""
}
