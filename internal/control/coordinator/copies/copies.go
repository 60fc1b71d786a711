// Package copies knows who holds each bundle, which copies are damaged, and so whether a checkpoint is whole.
package copies

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/diskless"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

// Held is one live node's copy of a bundle.
type Held struct {
	Node *fleet.Node
	*pb.Holding
}

// Place is where a copy of a bundle lies: on a node, or in the store if node is empty.
type Place struct {
	Bundle uint64
	Node   string
}

// Copies is who has what, from the live nodes' own reports.
type Copies struct {
	Summaries Summaries
	Caches    Caches

	cat   catalog.Catalog
	term  *term.Term
	fleet *fleet.Fleet
	roles *roles.Roles

	drainers diskless.Drainers

	copies  map[uint64][]Held   // by bundle, in the order of the nodes' names
	damaged map[Place]string    // on nodes; the catalog has the store's
	flawed  time.Time           // when a bad file was last found in the store
	rotten  map[uint64][]string // bundles of which no live node has a good copy, with the store's directories that have none

	seemedLost map[uint64]bool // by checkpoint

	survey
	movedBundles map[uint64]bool // since orders were last sent

	local   map[uint64]bool // checkpoints whose copies stay on the nodes
	staying listing         // their records
	needed  map[uint64]int  // how many of them have each bundle
	lacking map[uint64]bool // bundles of lost checkpoints that stay even so, to mend the store from
}

// New returns the Copies of a new leader.
func New(tm *term.Term, fl *fleet.Fleet, ro *roles.Roles) *Copies {
	c := &Copies{cat: tm.Catalog(), term: tm, fleet: fl, roles: ro}
	c.copies, c.damaged, c.rotten, c.movedBundles = map[uint64][]Held{}, map[Place]string{}, map[uint64][]string{}, map[uint64]bool{}
	c.survey = survey{
		listed: listing{}, findings: map[uint64]*finding{}, committed: map[uint64][]use{}, due: map[uint64]bool{}, relist: true,
		surplusAt: map[Place]int{}, lastAt: map[Place]int{}, homeAt: map[Place]int{},
	}
	c.staying, c.needed, c.seemedLost = listing{}, map[uint64]int{}, map[uint64]bool{}
	c.Summaries = Summaries{c, map[call]int{}, map[call]int{}}
	c.Caches = Caches{map[uint64][]*fleet.Node{}, map[*fleet.Node][]uint64{}, func(bundle uint64) { c.movedBundles[bundle] = true }}
	c.term.Watch(c.follow)
	return c
}

// Flawed returns when a bad file was last found in the store.
func (c *Copies) Flawed() time.Time { return c.flawed }

// TakeChanges takes in how n's copies have changed.
func (c *Copies) TakeChanges(n *fleet.Node, changed *pb.UpChanges) {
	for _, bundle := range changed.Dropped {
		c.remove(n, bundle)
	}
	for _, h := range changed.Held {
		list := c.copies[h.Bundle]
		i, found := slices.BinarySearchFunc(list, n.Name(), func(h Held, name string) int { return strings.Compare(h.Node.Name(), name) })
		if !found {
			c.copies[h.Bundle] = slices.Insert(list, i, Held{n, h})
			delete(c.rotten, h.Bundle)
		} else {
			countDown(c.Summaries.held, call{list[i].Run, list[i].Seq})
		}
		c.Summaries.held[call{h.Run, h.Seq}]++
		if !found || list[i].Synced != h.Synced || list[i].Lent != h.Lent || list[i].InTheWay != h.InTheWay || list[i].Inherited != h.Inherited || !bytes.Equal(list[i].Root, h.Root) {
			c.noteMoved(h.Bundle)
		}
		if found {
			list[i].Holding = h
		}
	}
}

// RemoveCopies takes in that n is down.
func (c *Copies) RemoveCopies(n *fleet.Node, holdings []*pb.Holding) {
	for _, h := range holdings {
		c.remove(n, h.Bundle)
	}
}

func (c *Copies) remove(n *fleet.Node, bundle uint64) {
	for _, h := range c.copies[bundle] {
		if h.Node == n {
			countDown(c.Summaries.held, call{h.Run, h.Seq})
		}
	}
	if rest := slices.DeleteFunc(c.copies[bundle], func(h Held) bool { return h.Node == n }); len(rest) > 0 {
		c.copies[bundle] = rest
	} else {
		delete(c.copies, bundle)
	}
	delete(c.damaged, Place{Bundle: bundle, Node: n.Name()})
	c.noteMoved(bundle)
}

// Holders returns the live copies of b, damaged or not.
func (c *Copies) Holders(b *pb.Bundle) []Held {
	all := c.copies[b.Id]
	foreign := func(h Held) bool { return !bytes.Equal(h.Root, b.Root) }
	if slices.ContainsFunc(all, foreign) {
		return slices.DeleteFunc(slices.Clone(all), foreign)
	}
	return all
}

// OwnHolders is Holders without the donors and the leavers, whose copies are about to go.
func (c *Copies) OwnHolders(b *pb.Bundle) []Held {
	if !c.cat.HasDonors() && len(c.fleet.Keepers.Leavers()) == 0 {
		return c.Holders(b)
	}
	return slices.DeleteFunc(slices.Clone(c.Holders(b)), func(h Held) bool { return !h.Node.CopiesCount() })
}

// redundant reports whether b has good copies in enough domains, one of them
// synced unless every holder is diskless by its own setting.
func (c *Copies) redundant(b *pb.Bundle) bool { return c.RedundantWith(b, nil, false) }

// Safe reports whether a save may rest on the copies of a bundle from owner. If that has a disk, one must be synced, whoever holds them.
func (c *Copies) Safe(owner *fleet.Node, b *pb.Bundle) bool {
	return owner != nil && b != nil && c.RedundantWith(b, owner, false)
}

// RedundantWith is redundant, with or without the copies that are lent. The owner may be nil.
func (c *Copies) RedundantWith(b *pb.Bundle, owner *fleet.Node, lent bool) bool {
	cover := c.fleet.Cover()
	synced, disk := false, owner != nil && !owner.Hello().Diskless
	for _, h := range c.OwnHolders(b) {
		if h.Lent && !lent || c.IsDamaged(b.Id, h.Node.Name()) {
			continue
		}
		cover.Add(h.Node.Place())
		synced, disk = synced || h.Synced, disk || !h.Node.Hello().Diskless
	}
	return cover.Suffices() && (synced || !disk)
}

// Written reports whether a bundle of k was written to the store, whatever has become of it.
func Written(k *pb.Checkpoint, position int) bool { return k.Dir != "" && k.Written[position] }

// Source says where a bundle of k can be read.
func (c *Copies) Source(k *pb.Checkpoint, position int) *pb.Source {
	b := k.Record.Bundles[position]
	source := &pb.Source{Bundle: b}
	for _, h := range c.Holders(b) {
		p := fleet.Peer(h.Node)
		p.InMemory = h.InMemory
		source.Holders = append(source.Holders, p)
	}
	for _, n := range c.Caches.Of(b) {
		source.Cachers = append(source.Cachers, fleet.Peer(n))
	}
	if Written(k, position) {
		source.StoreKey = ledger.BundleKey(k.Dir, position, b.Id)
	}
	return source
}

// PositionOf returns the position of a bundle in k, or -1. k may be nil.
func PositionOf(k *pb.Checkpoint, bundle uint64) int {
	return slices.IndexFunc(k.GetRecord().GetBundles(), func(b *pb.Bundle) bool { return b.Id == bundle })
}

// FindBundle returns the newest checkpoint that has the bundle and is not lost.
func (c *Copies) FindBundle(bundle uint64) (*pb.Checkpoint, int) {
	for _, k := range slices.Backward(c.cat.Checkpoints) {
		if i := PositionOf(k, bundle); i >= 0 && !k.Lost() {
			return k, i
		}
	}
	return nil, 0
}

// Of returns the live copies that have a bundle's ID.
func (c *Copies) Of(bundle uint64) []Held { return c.copies[bundle] }

// ForgetMoves is called once the nodes have their orders.
func (c *Copies) ForgetMoves() { clear(c.movedBundles) }

// Vouches reports whether n keeps k's record because it holds k's first bundle. An allocation
// that has all of a checkpoint's data so has its record too, whichever nodes it lacks.
func (c *Copies) Vouches(n *fleet.Node, k *pb.Checkpoint) bool {
	return len(k.Record.Bundles) > 0 && slices.ContainsFunc(c.copies[k.Record.FirstBundleID()], func(h Held) bool { return h.Node == n })
}

// Vouchers returns the nodes that vouch for any checkpoint.
func (c *Copies) Vouchers() map[*fleet.Node]bool {
	nodes := map[*fleet.Node]bool{}
	for _, k := range c.cat.Checkpoints {
		if len(k.Record.Bundles) > 0 {
			for _, h := range c.copies[k.Record.FirstBundleID()] {
				nodes[h.Node] = true
			}
		}
	}
	return nodes
}

// AnyCopy reports whether a live node has any part of k.
func (c *Copies) AnyCopy(k *pb.Checkpoint) bool {
	return slices.ContainsFunc(k.Record.Bundles, func(b *pb.Bundle) bool { return len(c.Of(b.Id)) > 0 })
}

// SourceMoved reports whether orders say where to read a bundle that has since gained or lost a copy.
func (c *Copies) SourceMoved(sent *pb.Down) bool {
	if len(c.movedBundles) == 0 {
		return false
	}
	moved := func(s *pb.Source) bool { return c.movedBundles[s.Bundle.Id] }
	for _, run := range sent.GetOrders().GetRuns() {
		for _, choice := range run.Choices {
			if slices.ContainsFunc(choice.Sources, moved) || slices.ContainsFunc(choice.Route.GetSources(), moved) {
				return true
			}
		}
	}
	return slices.ContainsFunc(sent.GetOrders().GetTasks(), func(t *pb.Task) bool { return moved(t.Source) })
}

// PackedBytes is what a bundle takes in memory, or 0 if none of these copies says.
func PackedBytes(copies []Held) (bytes int64) {
	for _, h := range copies {
		bytes = max(bytes, h.PackedBytes)
	}
	return bytes
}
