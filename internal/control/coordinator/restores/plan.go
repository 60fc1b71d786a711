package restores

import (
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// Plan says what a restore would do if the named nodes or domains were gone.
func (rs *Restores) Plan(assumeDead []string) (*pb.RestorePlan, error) {
	for _, name := range assumeDead {
		if !slices.ContainsFunc(rs.fleet.All(), func(n *fleet.Node) bool { return n.Name() == name || n.Domain() == name }) {
			return nil, errcode.New(errcode.Invalid, "no node or domain is called %q; `kedge status` lists them", name)
		}
	}
	dead := func(h copies.Held) bool {
		return slices.Contains(assumeDead, h.Node.Name()) || slices.Contains(assumeDead, h.Node.Domain())
	}
	if fork := rs.Fork(); fork != "" {
		return &pb.RestorePlan{Error: true, Reason: fork}, nil
	}
	plan := &pb.RestorePlan{}
	candidates, reason := rs.cat.Candidates(), "it is the newest checkpoint that is whole"
	if source := rs.cat.RollbackSource(); source != nil {
		candidates, reason = []*pb.Checkpoint{source}, "a rollback to it is under way, and a restore waits for that"
	}
	for _, k := range candidates {
		tiers, missing := &pb.TierBytes{}, 0
		for position, b := range k.Record.Bundles {
			holders := slices.DeleteFunc(slices.Clone(rs.copies.Holders(b)), dead)
			own := slices.IndexFunc(holders, func(h copies.Held) bool { return h.Node.Name() == b.Holders[0] })
			switch {
			case rs.copies.IsRotten(k, position) || len(holders) == 0 && (!copies.Written(k, position) || catalog.IsBad(k, position)):
				missing++
			case own >= 0 && holders[own].InMemory:
				tiers.Memory += b.Bytes
			case own >= 0:
				tiers.Disk += b.Bytes
			case len(holders) > 0:
				tiers.Peer += b.Bytes
			default:
				tiers.Store += b.Bytes
			}
		}
		if missing == 0 {
			plan.Id, plan.Step, plan.Tiers, plan.Reason = k.Record.Id, k.Record.Step, tiers, reason
			return plan, nil
		}
		plan.Passed = append(plan.Passed, explainMissing(k, missing))
	}
	plan.Reason = "the job has not saved a checkpoint, and would start from the beginning"
	if plan.Error = rs.cat.JobHasSaved(); plan.Error {
		plan.Reason = strings.Join(append(plan.Passed[:len(plan.Passed):len(plan.Passed)], "no checkpoint that a restore may take would be whole"), "; ")
	}
	return plan, nil
}

func explainMissing(k *pb.Checkpoint, missing int) string {
	return fmt.Sprintf("checkpoint %d (step %d) has no good copy in reach of %d of its %d bundles", k.Record.Id, k.Record.Step, missing, len(k.Record.Bundles))
}
