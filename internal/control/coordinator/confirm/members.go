package confirm

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// A new epoch must know of every node that may hold a save, even one that joined while the store log could not be written. Two rules
// see to that. No commit is confirmed until the log, or the disks of over half of its roster, name every member. And unless half of
// that roster return with the disks that the log names, a restore waits out its time for whoever may come. The two halves meet.

// unloggedMembers are those that the store log lacks.
type unloggedMembers struct {
	members []*pb.Member
	asked   bool // the nodes are to keep their names
}

// update takes in who they are now, and marks the nodes whose orders that changes.
func (u *unloggedMembers) update(members []*pb.Member, ask bool, live []*fleet.Node) {
	if ask = ask && len(members) > 0; ask == u.asked && slices.Equal(members, u.members) {
		return
	}
	for _, n := range live {
		if ask || u.asked || len(n.Up().Notices.GetMembers()) > 0 {
			n.Touch()
		}
	}
	u.members, u.asked = members, ask
}

// dueFrom returns those that a node with these notices is to keep.
func (u *unloggedMembers) dueFrom(kept *pb.Notices) []*pb.Member {
	if u.asked {
		return u.members
	}
	return u.among(kept)
}

// allIn reports whether the notices name each of them.
func (u *unloggedMembers) allIn(kept *pb.Notices) bool { return len(u.among(kept)) == len(u.members) }

func (u *unloggedMembers) among(kept *pb.Notices) (found []*pb.Member) {
	rest := u.members // both lists are in the order of names
	for _, m := range kept.GetMembers() {
		for len(rest) > 0 && rest[0].Name <= m.Name {
			if rest[0].Name == m.Name {
				found = append(found, rest[0])
			}
			rest = rest[1:]
		}
	}
	return found
}

// rosters remembers the last answer of Catalog.UnloggedMembers, and what that went by.
type rosters struct {
	stored, pending *pb.Ledger
	members, answer []*pb.Member
}

func (r *rosters) unlogged(cat catalog.Catalog) []*pb.Member {
	if r.stored != cat.Stored || r.pending != cat.Pending || !slices.Equal(r.members, cat.Members) {
		*r = rosters{cat.Stored, cat.Pending, slices.Clone(cat.Members), cat.UnloggedMembers()}
	}
	return r.answer
}

// StepUnlogged has the nodes keep the names that the store log lacks, if they are to confirm in its place, the flaws and the pins.
func (w *Confirmer) StepUnlogged() {
	w.unlogged.update(w.rosters.unlogged(w.cat), w.nodesStandIn(), w.fleet.Heard())
	w.stepFlaws()
	w.stepPins()
}
