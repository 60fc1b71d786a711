package supervisor

import (
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// sickGroups returns the slots' nodes that the leader calls sick. Those of a sick domain are one group, and go together or not at all.
func (l *layout) sickGroups(nodes map[string]*pb.NodeStatus) (groups [][]string) {
	ofDomain := map[string]int{}
	for _, name := range l.filter(func(name string) bool { return nodes[name].GetSick() != "" }) {
		n := nodes[name]
		if i, known := ofDomain[n.Hello.GetDomain()]; known && n.SickDomain {
			groups[i] = append(groups[i], name)
		} else {
			ofDomain[n.Hello.GetDomain()], groups = len(groups), append(groups, []string{name})
		}
	}
	return groups
}

// curable returns the sick nodes for which there are spares that are well, once the dead have had theirs.
// To replace a part of a sick domain would cost a relaunch, and leave the job as slow as it was.
func (l *layout) curable(nodes map[string]*pb.NodeStatus) (names []string) {
	groups := l.sickGroups(nodes)
	if len(groups) == 0 {
		return nil
	}
	free := map[int]int{} // by component
	for _, name := range l.slots {
		if _, known := free[l.Components[name]]; !known {
			free[l.Components[name]] = len(l.sparesFor(name, nodes, false))
		}
		if l.dead(nodes[name]) {
			free[l.Components[name]]--
		}
	}
	for _, group := range groups {
		group = slices.DeleteFunc(group, func(name string) bool { return l.dead(nodes[name]) })
		take := func(count int) {
			for _, name := range group {
				free[l.Components[name]] -= count
			}
		}
		if take(1); slices.ContainsFunc(group, func(name string) bool { return free[l.Components[name]] < 0 }) {
			take(-1)
		} else {
			names = append(names, group...)
		}
	}
	return names
}

// sickness says what a relaunch would cure, if anything.
func (l *layout) sickness(status *pb.Status) string {
	nodes := facts.ByName(status)
	var reasons []string
	for _, name := range l.curable(nodes) {
		reasons = append(reasons, nodes[name].Sick)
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
	for _, group := range s.layout.sickGroups(nodes) {
		why := nodes[group[0]].Sick
		if s.narrator.sick = append(s.narrator.sick, why); !slices.Contains(told, why) {
			s.say("saving", "%s; the job goes on with %s, as too few spares are well", why, facts.List(group))
		}
	}
}
