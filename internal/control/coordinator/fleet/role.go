package fleet

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// Role is what a node is there for. Other packages ask the questions below, so a new role needs only a new row of duties.
type Role int

const (
	// Spare is a node of this allocation that has no ranks.
	Spare Role = iota
	// Compute is one that has some.
	Compute
	// Donor is a node of an allocation that has handed the job over. Its copies and records can be read, and count for nothing else.
	Donor
	// Keeper is a node that runs no model, and holds other nodes' bundles until the store has them.
	Keeper
	// Leaver is a node that its allocation is about to give back. Its copies count as a donor's do.
	Leaver
)

var duties = [...]struct{ counts, takes, drains, votes, runs bool }{
	Spare:   {counts: true, takes: true, drains: true, votes: true, runs: true},
	Compute: {counts: true, takes: true, drains: true, votes: true, runs: true},
	Donor:   {},
	Keeper:  {counts: true, takes: true, drains: true, votes: true, runs: true},
	Leaver:  {runs: true}, // a rank calls the shrinking off
}

// Role returns the node's role as of its last report.
func (n *Node) Role() Role { return n.role }

// CopiesCount reports whether the job may rely on the copies and records that the node has. If not, it does not delete them either.
func (n *Node) CopiesCount() bool { return duties[n.role].counts }

// TakesCopies reports whether the node may be given further copies and records.
func (n *Node) TakesCopies() bool { return duties[n.role].takes }

// ShouldDrain reports whether the node writes its copies to the store. If not, it writes only those that no other node can.
func (n *Node) ShouldDrain() bool { return duties[n.role].drains }

// MayVote reports whether the node may be a voter.
func (n *Node) MayVote() bool { return duties[n.role].votes }

// MayRun reports whether the node's ranks may take part in a run.
func (n *Node) MayRun() bool { return duties[n.role].runs }

// roleAtHello returns the role with which a session begins.
func (f *Fleet) roleAtHello(hello *pb.Hello) Role {
	if hello.Allocation != f.cat.Stored.Allocation {
		return Donor
	}
	// A leader's own node is always a keeper, so the lead never has to move.
	switch shrinks := f.Keepers.chosen != nil; {
	case shrinks && !f.Keepers.named(hello.Name) && hello.Name != f.term.Config().Hello.Name:
		return Leaver
	case shrinks, hello.Keeper:
		return Keeper
	}
	return Spare
}

// after returns the role that follows from a report.
func (r Role) after(report *pb.Report) Role {
	switch {
	case r != Spare && r != Compute:
		return r
	case slices.ContainsFunc(report.Runs, func(run *pb.RunReport) bool { return len(run.Ranks) > 0 }):
		return Compute
	}
	return Spare
}
