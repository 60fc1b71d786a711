package coordinator

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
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
func (u *unloggedMembers) update(members []*pb.Member, ask bool, live []*node) {
	if ask = ask && len(members) > 0; ask == u.asked && slices.Equal(members, u.members) {
		return
	}
	for _, n := range live {
		n.dirty = n.dirty || ask || u.asked || len(n.up.Notices.GetMembers()) > 0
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

// learnMembers adds to the roster the nodes that only the others' disks tell of, while a restore may want their copies.
func (c *Coordinator) learnMembers() {
	if c.cat.HasSaved || c.cat.ForgotUnheard {
		return
	}
	change := &pb.Entry_Members{}
	for _, witness := range c.all {
		if !witness.joining {
			continue
		}
		named := slices.Clone(witness.up.Notices.GetMembers())
		for _, record := range witness.inherited {
			if record.Id > max(c.cat.Next.Floor, c.cat.Next.ResetAt) && !catalog.InGap(c.cat.Next.Gaps, record.Id) {
				named = append(named, record.Joined...)
			}
		}
		for _, m := range named {
			if c.nodes[m.Name] == nil {
				n := c.node(m.Name)
				n.hello.Domain, n.earlier = m.Domain, true
				change.Join = append(change.Join, &pb.Member{Name: m.Name, Domain: m.Domain, Earlier: true})
			}
		}
	}
	if len(change.Join) > 0 {
		c.log(&pb.Entry{Op: &pb.Entry_Members_{Members: change}})
	}
}

// disksVouch reports whether half of the roster that this epoch found are back with the disks that it names. Release 0.4.0 named none.
func (c *Coordinator) disksVouch() bool {
	back := 0
	for _, m := range c.cat.Electorate {
		if n := c.nodes[m.Name]; n != nil && n.live() && (m.Disk == 0 || m.Disk == n.hello.Disk) {
			back++
		}
	}
	return 2*back >= len(c.cat.Electorate)
}

// doubtRoster comes before the epoch's first log entry, which names the new disks, and so must carry the doubt to later epochs.
func (c *Coordinator) doubtRoster() {
	if c.cat.Next.RosterDoubted == 0 && c.cat.JobHasSaved() && !c.disksVouch() {
		c.log(&pb.Entry{Op: &pb.Entry_DoubtRoster{DoubtRoster: true}})
	}
}

// trustRoster ends the doubt once enough disks are back, or once all have come that a new allocation or a rebuilt log can expect.
func (c *Coordinator) trustRoster() {
	since := c.cat.Next.RosterDoubted
	if since == c.cat.Epoch() && c.disksVouch() || since != 0 && (c.cat.NewAllocation || c.cat.Next.Rebuilt) && c.allAnnouncedCame() {
		c.log(&pb.Entry{Op: &pb.Entry_DoubtRoster{}})
	}
}

// allAnnouncedCame reports whether this leader has met as many nodes as --nodes says.
func (c *Coordinator) allAnnouncedCame() bool {
	size := int(c.settings().Nodes)
	return size > 0 && c.countOf(c.cat.Members, func(n *node) bool { return n.hello.Incarnation != 0 }) >= size
}
