package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// lossInRepair loses a second holder of a bundle while its repair is on a slow link. The one copy of three that is left must
// become three again, so that the checkpoint outlasts two further losses. No checkpoint is taken meanwhile, and none drains.
func lossInRepair(r *runner) {
	saved, owner := r.steps(1).saved, r.job.nodes[0]
	partners := partnersOf(r, owner)
	r.wipe(owner)
	r.heal()
	r.owed("every node and voter back", 0, r.cluster.WaitReady)
	r.sleep(r.upTo(500 * time.Millisecond))
	r.wipe(partners[0])
	r.heal()
	r.settle()
	outlastsAnyTwo(r, saved.ID)
	r.wipe(partners[1], partnersOf(r, partners[1])[0])
	r.heal()
	status := r.awaitStatus("a leader that has heard all", func(s *pb.Status) string {
		if s.Gathering || slices.ContainsFunc(s.Nodes, func(n *pb.NodeStatus) bool { return !n.Up }) {
			return fmt.Sprint(s.Nodes)
		}
		return s.Waiting
	})
	r.expect(status.Choice == saved.ID, "the checkpoint to outlast a loss during its repair", status.Checkpoints)
	r.conclude()
}

// outlastsAnyTwo asks what a restore would take without each pair of nodes, since a repair may go to any partner that is free.
func outlastsAnyTwo(r *runner, id uint64) {
	for i, first := range r.nodes {
		for _, second := range r.nodes[:i] {
			pair := names([]int{first, second})
			var plan *pb.RestorePlan
			r.owed("a plan", 0, func(ctx context.Context) error {
				answer, err := r.cluster.Do(ctx, &pb.Command{Verb: pb.Command_PLAN_RESTORE, AssumeDead: pair})
				plan = answer.GetPlan()
				return err
			})
			r.expect(plan.GetId() == id, "the checkpoint to outlast any two nodes", fmt.Sprint(pair, plan))
		}
	}
}

func partnersOf(r *runner, node int) (partners []int) {
	status := r.awaitStatus("the partners", func(s *pb.Status) string { return s.Waiting })
	for _, name := range status.Nodes[node].Partners {
		partners = append(partners, slices.Index(names(r.nodes), name))
	}
	return partners
}
