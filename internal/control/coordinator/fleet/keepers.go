package fleet

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// Keepers is who keeps and who leaves, as the step began.
type Keepers struct {
	fleet   *Fleet
	chosen  *pb.Keepers // nil unless the allocation shrinks, or has shrunk
	leavers []*Node
	only    bool
}

// Keeper reports whether the node has that role.
func (n *Node) Keeper() bool { return n.role == Keeper }

// Leaver reports whether the node has that role.
func (n *Node) Leaver() bool { return n.role == Leaver }

// Only reports whether every live node is a keeper.
func (k *Keepers) Only() bool { return k.only }

// Leavers returns those that are up, by name.
func (k *Keepers) Leavers() []*Node { return k.leavers }

// Follow reports whether the nodes have the roles that this choice of keepers gives them.
func (k *Keepers) Follow(chosen *pb.Keepers) bool { return k.chosen == chosen }

func (k *Keepers) named(name string) bool {
	_, found := slices.BinarySearch(k.chosen.GetNames(), name)
	return found
}

// count follows each count of the live nodes.
func (k *Keepers) count() {
	live := k.fleet.live
	k.only = len(live) > 0 && !slices.ContainsFunc(live, func(n *Node) bool { return !n.Keeper() })
	k.leavers = nil
	for _, n := range k.fleet.heard {
		if n.Leaver() {
			k.leavers = append(k.leavers, n)
		}
	}
}

// recast gives the nodes their roles anew, if the catalog's keepers have changed.
func (k *Keepers) recast() {
	f := k.fleet
	var chosen *pb.Keepers
	if f.cat.HasKeepers() {
		chosen = f.cat.Keepers
	}
	if chosen == k.chosen {
		return
	}
	k.chosen, f.moved = chosen, true
	clear(f.recordHolders)
	for _, n := range f.all {
		if !n.Live() {
			continue
		}
		n.role = f.roleAtHello(n.hello).after(n.up.Report)
		f.listRecords(n, n.up.Records)
		n.Touch()
		for _, h := range n.up.Report.Holdings {
			n.TouchCopy(h.Bundle)
		}
	}
}

// DismissLeavers ends their sessions, and leaves only the keepers in the roster.
func (k *Keepers) DismissLeavers() {
	dismiss(k.fleet, func(n *Node) bool { return !k.named(n.Name()) })
}
