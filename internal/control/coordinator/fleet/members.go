package fleet

import (
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/pb"
)

func (f *Fleet) node(name string) *Node {
	n := f.nodes[name]
	if n == nil {
		n = &Node{hello: &pb.Hello{Name: name}, changed: f.term.Started()}
		if i := slices.IndexFunc(f.departed, func(d *Node) bool { return d.Name() == name }); i >= 0 {
			n.downSince = f.departed[i].downSince
			f.departed = slices.Delete(f.departed, i, i+1)
		}
		f.nodes[name] = n
		f.all, f.moved = append(f.all, n), true
	}
	return n
}

// Step logs who has joined. A node gets no orders before an entry made
// after it connected is committed, so it never obeys a leader that was already deposed.
// It reports whether a node came or went.
func (f *Fleet) Step() (moved bool) {
	f.Keepers.recast()
	if moved = f.moved; moved {
		f.term.NoteWork(len(f.all))
		f.learnMembers()
		slices.SortFunc(f.all, func(a, b *Node) int { return strings.Compare(a.Name(), b.Name()) })
		f.admit()
		f.countLive()
	} else if !f.rollCalled && f.term.Since(f.term.Started()) > f.ReconnectTime() {
		f.callRoll()
	}
	if !f.cat.Active && (len(f.live) > 0 || f.recover) && f.Blocker() == "" { // only a node's disk can show that the store is a backup
		f.doubtRoster()
		f.term.Log(&pb.Entry{Op: &pb.Entry_Activate{Activate: f.rosterStands()}})
		f.term.Event(&pb.Event{Kind: "epoch", Node: f.term.Config().Hello.Name, Detail: fmt.Sprint("epoch ", f.cat.Epoch(), " started")})
		f.term.BeginServing()
		f.rollCalled = false
	}
	if f.cat.Active && f.cat.Next.RosterAllocation != f.cat.Next.Allocation && f.rosterStands() {
		f.term.Log(&pb.Entry{Op: &pb.Entry_Activate{Activate: true}})
	}
	f.trustRoster()
	return moved
}

// rosterStands reports whether a later epoch of this allocation should wait for half of the nodes here. The first few to start may all die.
func (f *Fleet) rosterStands() bool {
	return !f.cat.NewAllocation || 2*len(f.live) > int(f.term.Settings().Nodes)
}

func (f *Fleet) admit() {
	change := &pb.Entry_Members{Announced: f.term.Settings().Nodes}
	f.callRoll()
	joining, addresses := false, map[string]string{}
	for _, n := range f.all {
		member := &pb.Member{Name: n.Name(), Domain: n.Domain(), Disk: n.hello.Disk, DiskStay: n.hello.DiskSite.GetStay(), Earlier: n.Donor()}
		if n.joining && !f.cat.HasMember(member) {
			change.Join = append(change.Join, member)
		}
		if n.joining && f.cat.Addresses[n.Name()] != n.hello.ControlAddress {
			addresses[n.Name()] = n.hello.ControlAddress
		}
		joining, n.joining, n.lost = joining || n.joining, false, false
	}
	if len(change.Join) > 0 {
		f.term.Log(&pb.Entry{Op: &pb.Entry_Members_{Members: change}})
	} else if joining {
		f.term.Log(&pb.Entry{Op: &pb.Entry_Barrier{Barrier: true}})
	}
	if len(addresses) > 0 {
		f.term.Log(&pb.Entry{Op: &pb.Entry_Addresses_{Addresses: &pb.Entry_Addresses{ByName: addresses}}})
	}
}

// Blocker says why the epoch cannot serve yet. An earlier epoch that has lost
// the store goes on saving while it hears more than half of its roster, so this
// one waits for the other half.
func (f *Fleet) Blocker() string {
	roster := f.cat.Electorate
	have, need := f.CountOf(roster, (*Node).Live), (len(roster)+1)/2
	if f.cat.Active || f.recover {
		return ""
	} else if have >= need || f.cat.NewAllocation {
		return unlistedBlocker(f)
	}
	return fmt.Sprintf("%d of the %d nodes last listed in the store have joined, and %d must; if the others are gone for good, run `kedge recover`",
		have, len(roster), need)
}

// unlistedBlocker is Blocker for an earlier epoch that the store log lacks, as one from a backup does. The log has no roster of
// that epoch, which may be running still, so --nodes stands for it.
func unlistedBlocker(f *Fleet) string {
	history, all := f.cat.History(), int(f.term.Settings().Nodes)
	wasThere := func(n *Node) bool {
		return slices.ContainsFunc(n.inherited, history.Foreign) || n.up.GetNotices() != nil && history.Believed(n.up.Notices) == nil
	}
	if need := (all + 1) / 2; len(f.live) < need && slices.ContainsFunc(f.live, wasThere) {
		return fmt.Sprintf("the store is older than the nodes' disks, and only %d of %d nodes have joined, where %d must; if the store was replaced under running agents, "+
			"restart them all, and if the others are gone for good, run `kedge recover`", len(f.live), all, need)
	}
	return ""
}

// Forget drops from the roster the nodes that are down, and gone for good.
func (f *Fleet) Forget(gone func(*Node) bool) {
	change := &pb.Entry_Members{}
	f.all = slices.DeleteFunc(f.all, func(n *Node) bool {
		if n.Live() || !gone(n) {
			return false
		}
		change.Forget = append(change.Forget, n.Name())
		delete(f.nodes, n.Name())
		if !n.downSince.IsZero() {
			f.departed = append(f.departed, n)
		}
		return true
	})
	if len(change.Forget) > 0 {
		f.term.Log(&pb.Entry{Op: &pb.Entry_Members_{Members: change}})
	}
}
