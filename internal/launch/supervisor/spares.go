package supervisor

import (
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// needsSpares reports whether each save of the launch needs the idle nodes' answers. It does if a
// script starts the ranks, and they do not call Kedge, so that only their files can show where they ran.
func (s *supervisor) needsSpares() bool {
	commands := strings.HasPrefix(s.ownRun, rankenv.CommandPrefix)
	return s.layout.Scripted && (s.Watched || s.layout.Scheduled && (commands || s.doubt() != ""))
}

// needsRollCall goes by the last launch. A script that has not called Kedge may turn out to need its spares too.
func (s *supervisor) needsRollCall(idle []IdleNode) bool {
	unknown := s.layout.Scripted && s.layout.Scheduled && !s.Watched && !s.pulse.seen
	return s.launches > 1 && s.needsSpares() || unknown && slices.ContainsFunc(idle, func(n IdleNode) bool { return n.Absent })
}

func isDoubtful(run string) bool { return strings.HasPrefix(run, rankenv.DoubtfulPrefix) }

// doubt is not empty once a command's save has lacked such an answer. The script may have ignored that.
func (s *supervisor) doubt() string { return s.evidence().turnedAway(isDoubtful) }

// noteReturns counts an idle node that has come up since the launch as one that could have its ranks.
func (s *supervisor) noteReturns() {
	if !s.layout.Scripted || len(s.idle) == 0 {
		return
	}
	nodes := facts.ByName(s.Status)
	for i, spare := range s.idle {
		if n := nodes[spare.Name]; spare.Absent && n.GetUp() {
			s.idle[i].Hello, s.idle[i].Absent = n.Hello, false
		}
	}
}

// sparesLost returns the idle nodes that the launch cannot go on without, and that it has lost as it would a rank's node.
func (s *supervisor) sparesLost() []string { return s.sparesThat(s.layout.dead) }

// sparesDown also has those that may yet return.
func (s *supervisor) sparesDown() []string {
	return s.sparesThat(func(n *pb.NodeStatus) bool { return !n.Up })
}

func (s *supervisor) sparesThat(gone func(*pb.NodeStatus) bool) (names []string) {
	if !s.needsSpares() {
		return nil
	}
	nodes := facts.ByName(s.Status)
	for _, spare := range s.idle {
		// A new leader lists a node only once it has heard of it.
		if n := nodes[spare.Name]; !spare.Absent && n != nil && (gone(n) || n.Up && n.Hello.Incarnation != spare.Incarnation) {
			names = append(names, spare.Name)
		}
	}
	slices.Sort(names)
	return names
}
