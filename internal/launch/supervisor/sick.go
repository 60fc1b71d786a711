package supervisor

import (
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// unfitGroups returns the slots' nodes that are not well, the worst first. Those of a sick domain are one group, which goes
// together or not at all. To replace a part of it would cost a relaunch, and leave the job as slow as it was.
func (l *layout) unfitGroups(nodes map[string]*pb.NodeStatus, t terms) (groups [][]string) {
	ofDomain, gradeOf := map[string]int{}, func(name string) grade { return l.grade(name, nodes[name], t) }
	for _, name := range l.filter(func(name string) bool { return gradeOf(name) != well }) {
		domain := nodes[name].GetHello().GetDomain()
		shared := gradeOf(name) == ailing && nodes[name].SickDomain
		if i, known := ofDomain[domain]; known && shared {
			groups[i] = append(groups[i], name)
		} else if groups = append(groups, []string{name}); shared {
			ofDomain[domain] = len(groups) - 1
		}
	}
	slices.SortStableFunc(groups, func(a, b []string) int { return int(gradeOf(b[0]) - gradeOf(a[0])) })
	return groups
}

// sickness says what a relaunch would cure, if anything. Only a spare that is well is worth one.
func (z *sizer) sickness(status *pb.Status) string {
	if !slices.ContainsFunc(status.Nodes, func(n *pb.NodeStatus) bool { return n.Sick != "" }) {
		return ""
	}
	nodes := facts.ByName(status)
	var reasons []string
	for _, swap := range z.next(status, terms{barred: ailing, sameSize: true}).swaps {
		if why := nodes[swap.gone].GetSick(); why != "" {
			reasons = append(reasons, why)
		}
	}
	return strings.Join(slices.Compact(reasons), ", and ")
}

// fittest returns those of the spares that have had the least trouble.
func fittest(nodes map[string]*pb.NodeStatus, spares []string) []string {
	least := nodes[spares[0]].Troubles
	for _, name := range spares {
		least = min(least, nodes[name].Troubles)
	}
	return slices.DeleteFunc(spares, func(name string) bool { return nodes[name].Troubles > least })
}

// narrateSickness tells once of each sick node or domain that the job has to go on with.
func (s *supervisor) narrateSickness() {
	nodes, told := facts.ByName(s.Status), s.narrator.sick
	s.narrator.sick = nil
	for _, group := range s.layout.unfitGroups(nodes, terms{}) {
		why := nodes[group[0]].GetSick()
		if why == "" {
			continue
		}
		if s.narrator.sick = append(s.narrator.sick, why); !slices.Contains(told, why) {
			s.say("saving", "%s; the job goes on with %s, as too few spares are well", why, facts.List(group))
		}
	}
}
