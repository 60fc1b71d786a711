package repair

import (
	"cmp"
	"slices"

	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/diskless"
	"halyard.example/kedge/internal/format/pb"
)

// vacancies returns the room that the diskless nodes have for more copies of k.
func (re *Repairer) vacancies(k *pb.Checkpoint) diskless.Vacancies[*fleet.Node] {
	var all []diskless.Vacancy[*fleet.Node]
	var tightest diskless.Room
	for _, n := range slices.Concat(re.fleet.Live(), re.sizers) {
		tightest = tightest.Tighter(roomOf(n))
	}
	for _, n := range re.fleet.Live() {
		if !n.Hello().Diskless {
			continue
		}
		room := n.MemoryRoom()
		if n.StateBytes() == 0 {
			room = roomOf(n).WithRanksOf(tightest)
		}
		var held int64
		for _, h := range n.Up().GetReport().GetHoldings() {
			held += h.PackedBytes
		}
		all = append(all, diskless.Vacancy[*fleet.Node]{Node: n, Bytes: diskless.Vacant(room, held, k.Record.LargestBundleBytes())})
	}
	return diskless.Sorted(all)
}

func roomOf(n *fleet.Node) diskless.Room {
	return diskless.Room{Cap: n.Up().GetReport().GetUsage().GetMemoryCap(), Left: n.MemoryRoom()}
}

// holderInMemory returns a rested node with room for b, in a domain that lacks it. A kept checkpoint's second copy goes before a thinned one's only copy.
func (re *Repairer) holderInMemory(b *pb.Bundle, l links, vacancies diskless.Vacancies[*fleet.Node]) *fleet.Node {
	holders := re.copies.OwnHolders(b)
	take := func(suits func(*fleet.Node) bool) (*fleet.Node, bool) {
		return vacancies.Take(cmp.Or(copies.PackedBytes(re.copies.Holders(b)), b.Bytes), suits, func(n *fleet.Node) bool { return re.isReady(n, l) })
	}
	n, full := take(func(n *fleet.Node) bool { return re.hasArrived(b, n) && re.helps(n, b, holders) })
	if full {
		n, full = take(func(n *fleet.Node) bool { return re.helps(n, b, holders) })
	}
	if full && re.fleet.Domains() > 1 {
		re.work.GiveUpSingleCopy()
	}
	return n
}
