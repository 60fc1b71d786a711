package keepers

import (
	"cmp"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

// item is a bundle of a checkpoint.
type item struct {
	checkpoint *pb.Checkpoint
	position   int
}

func (it item) bundle() *pb.Bundle { return it.checkpoint.Record.Bundles[it.position] }

// stock is what some nodes have and lack of some checkpoints, in the terms of package placement.
type stock struct {
	items   []item
	parcels []placement.Parcel // for each item
	largest int64              // bundle
	slack   int64              // the most that compression takes off one
}

// fetches returns those that make a missing copy.
func (ke *Keepers) fetches() (running []*tasks.Task) {
	for _, t := range ke.tasks.All() {
		if t.Repairs && !t.Ended() {
			running = append(running, t)
		}
	}
	return running
}

// size returns the room that a copy takes. Only copies in memory tell how well they have compressed.
func (ke *Keepers) size(b *pb.Bundle) int64 {
	return cmp.Or(copies.PackedBytes(ke.copies.Holders(b)), b.Bytes)
}

// counts reports whether a keeper's copy is good, and is synced or about to be if it has a disk.
func (ke *Keepers) counts(h copies.Held) bool {
	return !h.Lent && !ke.copies.IsDamaged(h.Bundle, h.Node.Name()) && (h.Synced || !h.Node.DiskTrouble())
}

// spend takes in that this step looks at so many bundles or nodes.
func (ke *Keepers) spend(count int) {
	const looks = 64 // at a shelf, which take as long
	ke.effort -= looks * count
	ke.term.NoteWork(count)
}

// stockOf lists the bundles that some node can supply, with the copies that count: those that the keepers have, or are fetching.
func (ke *Keepers) stockOf(needed []*pb.Checkpoint, keeps func(*fleet.Node) bool) stock {
	coming := map[uint64][]placement.Place{}
	for _, t := range ke.fetches() {
		if keeps(t.Node) {
			coming[t.Bundle().Id] = append(coming[t.Bundle().Id], t.Node.Place())
		}
	}
	var s stock
	listed := map[uint64]bool{} // a rollback has its source's bundles
	for _, k := range needed {
		ke.spend(len(k.Record.Bundles))
		for position, b := range k.Record.Bundles {
			holders := ke.copies.Holders(b)
			if listed[b.Id] || len(holders) == 0 || ke.copies.IsRotten(k, position) {
				continue
			}
			p := placement.Parcel{Bytes: ke.size(b), Held: coming[b.Id]}
			for _, h := range holders {
				if keeps(h.Node) && ke.counts(h) {
					p.Held = append(p.Held, h.Node.Place())
				}
			}
			listed[b.Id], s.items, s.parcels = true, append(s.items, item{k, position}), append(s.parcels, p)
			s.largest, s.slack = max(s.largest, b.Bytes), max(s.slack, b.Bytes-p.Bytes)
		}
	}
	return s
}

// shelfOf goes by the copies that n lists, and not by the bytes that it has in use, which have an unknown part of its fetches.
func (ke *Keepers) shelfOf(n *fleet.Node, s stock) placement.Shelf {
	report := n.Up().GetReport()
	// A fetch takes the room of the raw bytes until it ends.
	shelf := placement.Shelf{Name: n.Name(), Place: n.Place(), Room: report.GetUsage().GetKeeperRoom() - sizing.KeeperFetches*s.slack}
	if n.Hello().Diskless {
		shelf.Room -= s.largest // for the ranks' buffers
	}
	for _, h := range report.GetHoldings() {
		// The copies of a call that not all ranks have made stay until another run begins.
		shelf.Room -= cmp.Or(h.PackedBytes, ke.copies.CommittedBundle(h.Bundle).GetBytes(), s.largest)
	}
	for _, t := range ke.tasks.Of(n) {
		if t.Repairs && n.Holding(t.Bundle().Id) == nil {
			shelf.Room, shelf.Load = shelf.Room-ke.size(t.Bundle()), shelf.Load+max(0, t.Bundle().Bytes-t.Done())
		}
	}
	if n.DiskTrouble() {
		shelf.Room = 0
	}
	return shelf
}

func (ke *Keepers) shelvesOf(nodes []*fleet.Node, s stock) []placement.Shelf {
	shelves := make([]placement.Shelf, len(nodes))
	for i, n := range nodes {
		shelves[i] = ke.shelfOf(n, s)
	}
	return shelves
}
