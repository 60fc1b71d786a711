package fleet

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// learnMembers adds to the roster the nodes that only the others' disks tell of, while a restore may want their copies.
func (f *Fleet) learnMembers() {
	if f.cat.HasSaved || f.cat.ForgotUnheard {
		return
	}
	change := &pb.Entry_Members{}
	for _, witness := range f.all {
		if !witness.joining {
			continue
		}
		named := slices.Clone(witness.up.Notices.GetMembers())
		for _, record := range witness.inherited {
			if record.Id > max(f.cat.Next.Floor, f.cat.Next.ResetAt) && !catalog.InGap(f.cat.Next.Gaps, record.Id) {
				named = append(named, record.Joined...)
			}
		}
		for _, m := range named {
			if f.nodes[m.Name] == nil {
				n := f.node(m.Name)
				n.hello.Domain, n.earlier = m.Domain, true
				change.Join = append(change.Join, &pb.Member{Name: m.Name, Domain: m.Domain, Earlier: true})
			}
		}
	}
	if len(change.Join) > 0 {
		f.term.Log(&pb.Entry{Op: &pb.Entry_Members_{Members: change}})
	}
}

// disksVouch reports whether half of the roster that this epoch found are back with the disks that it names. Release 0.4.0 named none.
// One that has been out of place may be an older image, so it counts only once no other node can come.
func (f *Fleet) disksVouch() bool {
	back, stayed := 0, 0
	for _, m := range f.cat.Electorate {
		if n := f.nodes[m.Name]; n != nil && n.Live() && (m.Disk == 0 || m.Disk == n.hello.Disk) {
			if back++; m.DiskStay == 0 || m.DiskStay == n.hello.DiskSite.GetStay() {
				stayed++
			}
		}
	}
	return 2*stayed >= len(f.cat.Electorate) || 2*back >= len(f.cat.Electorate) && f.AllAnnouncedCame()
}

// doubtRoster comes before the epoch's first log entry, which names the new disks, and so must carry the doubt to later epochs.
func (f *Fleet) doubtRoster() {
	if f.cat.Next.RosterDoubted == 0 && f.cat.JobHasSaved() && !f.disksVouch() {
		f.term.Log(&pb.Entry{Op: &pb.Entry_DoubtRoster{DoubtRoster: true}})
	}
}

// trustRoster ends the doubt once enough disks are back, or once all have come that a new allocation or a rebuilt log can expect.
func (f *Fleet) trustRoster() {
	since := f.cat.Next.RosterDoubted
	if since == f.cat.Epoch() && f.disksVouch() || since != 0 && (f.cat.NewAllocation || f.cat.Next.Rebuilt) && f.AllAnnouncedCame() {
		f.term.Log(&pb.Entry{Op: &pb.Entry_DoubtRoster{}})
	}
}

// AllAnnouncedCame reports whether this leader has met as many nodes as --nodes says.
func (f *Fleet) AllAnnouncedCame() bool {
	size := int(f.term.Settings().Nodes)
	return size > 0 && f.CountOf(f.cat.Members, func(n *Node) bool { return n.hello.Incarnation != 0 && !n.Donor() }) >= size
}
