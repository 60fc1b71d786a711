package supervisor

import (
	"slices"

	"halyard.example/kedge/internal/launch/facts"
)

// Shortage is what a job that can claim more nodes lacks.
type Shortage struct {
	Spares int      // how many more it would use now
	Unfit  []string // its nodes that are down, or that it would replace
	// Leaderless says that its agents form no cluster, as when most of their nodes are gone.
	Leaderless bool
}

func (s *supervisor) shortage() (short Shortage) {
	switch {
	case s.Nodes == nil || s.stop.reason != "" || s.phase != placing && s.phase != running && (s.phase != blaming || s.Status != nil):
		return short
	case s.Status == nil || s.Status.TooFewNodes:
		return Shortage{Leaderless: true}
	case s.Status.Waiting != "" && s.launches == 0: // later, it may wait for the very node that a spare would let it forgo
		return short
	}
	nodes := facts.ByName(s.Status)
	unwanted := s.unwanted()
	short.Spares = len(unwanted)
	for _, name := range s.Nodes {
		if !nodes[name].GetUp() || nodes[name].Sick != "" || slices.Contains(unwanted, name) {
			short.Unfit = append(short.Unfit, name)
		} else if len(unwanted) > 0 && !slices.Contains(s.layout.slots, name) {
			short.Spares--
		}
	}
	short.Spares = max(short.Spares, 0)
	return short
}

// unwanted returns the slots' nodes that spares would replace now. A job that stands still asks only for what it cannot go on without.
func (s *supervisor) unwanted() []string {
	nodes := facts.ByName(s.Status)
	if s.phase == placing {
		evicted := s.court.awaitedEvictions()
		return s.layout.filter(func(name string) bool { return s.layout.dead(nodes[name]) || slices.Contains(evicted, name) })
	}
	return s.layout.filter(func(name string) bool { return nodes[name].GetSick() != "" })
}
