package fleet

import "slices"

// Donor reports whether the node has that role. Only this package and handover may ask.
func (n *Node) Donor() bool { return n.role == Donor }

// Outsider reports whether the node is a donor, or may be one that has yet to connect.
func (n *Node) Outsider() bool { return n.Donor() || n.earlier && n.hello.Incarnation == 0 }

// Heard is Live with the donors and the leavers.
func (f *Fleet) Heard() []*Node { return f.heard }

// withoutDonors counts the members that --nodes may stand for.
func (f *Fleet) withoutDonors() int {
	return len(f.all) - len(f.heard) + len(f.live) + len(f.Keepers.leavers)
}

// ExpectNoOutsiders keeps restores from waiting for those that are down.
func (f *Fleet) ExpectNoOutsiders() {
	for _, n := range f.all {
		if n.Outsider() && !n.Live() && n.prospect != removed {
			n.prospect = removed
			f.term.StepAgain()
		}
	}
}

// DismissOutsiders ends the donors' sessions, and drops all outsiders from the roster. That is no loss, so no work pauses for it.
func (f *Fleet) DismissOutsiders() { dismiss(f, (*Node).Outsider) }

// dismiss ends the sessions of the donors or the leavers, and drops from the roster the nodes that are gone.
func dismiss(f *Fleet, gone func(*Node) bool) {
	for _, n := range f.heard {
		if !n.CopiesCount() {
			delete(f.sessions, n.session)
			n.session = 0
		}
	}
	f.heard, f.moved = slices.Clone(f.live), true
	f.Keepers.count()
	f.Forget(gone)
}
