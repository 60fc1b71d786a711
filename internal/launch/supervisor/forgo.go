package supervisor

import (
	"fmt"
	"slices"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

type forgone struct {
	told string // to the leader
	// A node has come back, as after a power cut, and others may follow. That holds until the job saves again.
	rebooting bool
	rebootID  uint64
}

// forgo tells the leader of the dead nodes that the job can do without, so that neither a new
// epoch nor a restore waits for them.
func (s *supervisor) forgo() {
	l, f, nodes := &s.layout, &s.forgone, facts.ByName(s.Status)
	if s.Status == nil || s.launches == 0 {
		return
	}
	f.rebooting = f.rebooting && s.Status.Run.GetLastId() <= f.rebootID
	var dead []string
	for _, name := range l.pool(nodes) {
		incarnation, launched := l.incarnations[name]
		if n := nodes[name]; n != nil && l.dead(n) {
			dead = append(dead, name)
		} else if n.GetUp() && launched && n.Hello.Incarnation != incarnation {
			f.rebooting, f.rebootID = true, max(facts.Newest(s.Status).GetId(), s.Status.Run.GetLastId())
		}
	}
	down := l.down(s.Status)
	if f.rebooting {
		// They have had their one wait.
		dead = slices.DeleteFunc(dead, func(name string) bool { return nodes[name].DownForMs < s.Status.Settings.GetRestoreWaitMs() })
	}
	if len(dead) == 0 || len(down) > 0 && len(down) > len(l.sparesFor(down[0], l.sparesBetter(ailing, nodes, terms{}))) ||
		slices.ContainsFunc(down, func(name string) bool { return !l.dead(nodes[name]) }) {
		return
	}
	// A new cluster that still waits may have missed it.
	news := fmt.Sprint(s.Status.Epoch, s.Status.Leader, dead)
	if news != f.told || s.Status.Waiting != "" {
		s.out.Commands = append(s.out.Commands, &pb.Command{Verb: pb.Command_GIVE_UP, AssumeDead: dead, Wait: true})
	}
	f.told = news
}
