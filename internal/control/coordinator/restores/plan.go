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
		if !slices.ContainsFunc(rs.fleet.All(), func(n *fleet.Node) bool { return n.In(name) }) {
			return nil, errcode.New(errcode.Invalid, "no node or domain is called %q; `kedge status` lists them", name)
		}
	}
	dead := func(n *fleet.Node) bool {
		return slices.ContainsFunc(assumeDead, n.In)
	}
	if fork := rs.Fork(); fork != "" {
		return &pb.RestorePlan{Error: true, Reason: fork}, nil
	}
	plan := &pb.RestorePlan{}
	chosen, passed := rs.foresee(func(k *pb.Checkpoint) bool {
		_, missing := rs.sourcesWithout(k, dead)
		return missing == 0
	})
	for _, k := range passed {
		_, missing := rs.sourcesWithout(k, dead)
		plan.Passed = append(plan.Passed, explainMissing(k, missing))
	}
	if chosen != nil {
		plan.Id, plan.Step, plan.Reason = chosen.Record.Id, chosen.Record.Step, "it is the newest checkpoint that is whole"
		if plan.Tiers, _ = rs.sourcesWithout(chosen, dead); chosen == rs.cat.RollbackSource() {
			plan.Reason = "a rollback to it is under way, and a restore waits for that"
		}
		return plan, nil
	}
	plan.Reason = "the job has not saved a checkpoint, and would start from the beginning"
	if plan.Error = rs.cat.JobHasSaved(); plan.Error {
		plan.Reason = strings.Join(append(plan.Passed[:len(plan.Passed):len(plan.Passed)], "no checkpoint that a restore may take would be whole"), "; ")
	}
	return plan, nil
}

// Choice returns the checkpoint that a restore would take now, among those that anyone may hear of, or nil.
func (rs *Restores) Choice() *pb.Checkpoint {
	if rs.Fork() != "" {
		return nil
	}
	chosen, _ := rs.foresee(func(k *pb.Checkpoint) bool { return rs.copies.Whole(k) && rs.confirmer.Visible(k) })
	return chosen
}

// foresee is catalog.Choose as it will be once a rollback that is under way has taken effect.
func (rs *Restores) foresee(whole catalog.Whole) (chosen *pb.Checkpoint, passed []*pb.Checkpoint) {
	switch source := rs.cat.RollbackSource(); {
	case source == nil:
		return rs.cat.Choose(whole)
	case whole(source):
		return source, nil
	default:
		return nil, []*pb.Checkpoint{source}
	}
}

// sourcesWithout says where k would be read from if some holders were dead, and counts the bundles that could not be.
func (rs *Restores) sourcesWithout(k *pb.Checkpoint, dead func(*fleet.Node) bool) (tiers *pb.TierBytes, missing int) {
	tiers = &pb.TierBytes{}
	for position, b := range k.Record.Bundles {
		holders := slices.DeleteFunc(slices.Clone(rs.copies.Holders(b)), func(h copies.Held) bool { return dead(h.Node) })
		cachers := slices.DeleteFunc(slices.Clone(rs.copies.Caches.Of(b)), dead)
		ownCache := slices.IndexFunc(cachers, func(n *fleet.Node) bool { return n.Name() == b.Holders[0] })
		own := slices.IndexFunc(holders, func(h copies.Held) bool { return h.Node.Name() == b.Holders[0] })
		switch {
		case !copies.HasSource(k, position, holders) || rs.copies.IsRotten(k, position):
			missing++
		case own >= 0 && holders[own].InMemory:
			tiers.Memory += b.Bytes
		case ownCache >= 0 && cachers[ownCache].Hello().Diskless:
			tiers.Memory += b.Bytes
		case own >= 0 || ownCache >= 0:
			tiers.Disk += b.Bytes
		case len(holders)+len(cachers) > 0:
			tiers.Peer += b.Bytes
		default:
			tiers.Store += b.Bytes
		}
	}
	return tiers, missing
}

func explainMissing(k *pb.Checkpoint, missing int) string {
	return fmt.Sprintf("checkpoint %d (step %d) has no good copy in reach of %d of its %d bundles", k.Record.Id, k.Record.Step, missing, len(k.Record.Bundles))
}
