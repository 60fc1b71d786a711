package collect

import (
	"maps"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/changes"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

// Item is something that can be deleted.
type Item interface{ item() }

// Copy is a node's copy of a bundle, which the node is to drop at once.
type Copy struct {
	Node    *fleet.Node
	Holding *pb.Holding
}

// Cached is a copy that its node may drop, should it need the room.
type Cached struct{ Holding *pb.Holding }

// SingleCopy is a copy that stays only for its drain. Its node may drop it, should the ranks need the memory.
type SingleCopy struct{ Holding *pb.Holding }

// Donated is a donor's copy, which another job may delete once the donor is released.
type Donated struct{ Holding *pb.Holding }

// Record is a node's copy of a commit record.
type Record struct {
	Node *fleet.Node
	ID   uint64
}

// checkpoint is one's place in the catalog, which keeps its copies and its directory.
type checkpoint struct{ *pb.Checkpoint }

// directories are those in the store that no checkpoint has, and that the store log does not name.
type directories struct{}

func (Copy) item()        {}
func (Cached) item()      {}
func (SingleCopy) item()  {}
func (Donated) item()     {}
func (Record) item()      {}
func (checkpoint) item()  {}
func (directories) item() {}

// Dispensable is leave to delete one item. Only Collector.Dispensable gives it, and its methods make every order to delete.
type Dispensable struct {
	item Item
	cat  catalog.Catalog
}

// Dispensable decides whether an item may go now.
func (co *Collector) Dispensable(item Item) (leave Dispensable, ok bool) {
	switch it := item.(type) {
	case Copy:
		ok = co.garbage(it.Holding) || co.crowdsOut(it.Node, it.Holding) || co.copies.IsSurplus(it.Node, it.Holding.Bundle)
	case Cached:
		ok = co.stored(it.Holding)
	case SingleCopy:
		ok = co.thinned != call{} && co.thinned == call{it.Holding.Run, it.Holding.Seq}
	case Donated:
		b := co.copies.CommittedBundle(it.Holding.Bundle)
		ok = co.garbage(it.Holding) || co.stored(it.Holding) || b != nil && co.copies.RedundantWith(b, nil, false)
	case Record:
		k := co.cat.Find(it.ID)
		ok = co.copies.Retaining() && (k == nil && !it.Node.HasUnjudged(it.ID) || !co.RecordStays(k) || it.Node.HasAnother(k))
	case checkpoint:
		// A node that has yet to connect may ask to keep more.
		k, id := it.Checkpoint, it.Record.Id
		ok = co.fleet.Gathered() && slices.Contains(co.kept.Collect, id) && (co.shed[id] || !co.cat.History().AwaitsPin(k, co.copies.Whole) || !co.restMayCome(k))
	case directories:
		ok = co.cat.Active
	}
	if !ok || co.onDonor(item) {
		return Dispensable{}, false
	}
	return Dispensable{item, co.cat}, true
}

// onDonor reports whether the item may be part of what a donor has handed over. That stays until its release: if it
// takes the job back, it waits for every checkpoint that the store log names, and that it no longer has.
func (co *Collector) onDonor(item Item) bool {
	switch it := item.(type) {
	case Copy:
		return !it.Node.CopiesCount()
	case Record:
		return !it.Node.CopiesCount() && !it.Node.HasAnother(co.cat.Find(it.ID))
	}
	return false
}

// RecordStays reports whether the nodes that have k's record go on keeping it. It is true for nil.
func (co *Collector) RecordStays(k *pb.Checkpoint) bool {
	return (!k.Saved() || co.copies.IsLocal(k.Record.Id)) && !k.SingleCopy()
}

const noLeave = "something was deleted without leave"

// Order adds the deletion of a Copy, a Cached, a Donated, a SingleCopy or a Record to its node's orders.
func (d Dispensable) Order(down *pb.Down) {
	switch it := d.item.(type) {
	case Copy:
		down.Orders.Drop = append(down.Orders.Drop, it.Holding.Bundle)
		if it.Holding.Inherited {
			down.Orders.Disinherited = append(down.Orders.Disinherited, it.Holding.Bundle)
		}
	case Cached:
		down.Orders.Dispensable = append(down.Orders.Dispensable, it.Holding.Bundle)
	case Donated:
		down.Orders.Dispensable = append(down.Orders.Dispensable, it.Holding.Bundle)
	case SingleCopy:
		down.Orders.Thinned = append(down.Orders.Thinned, it.Holding.Bundle)
	case Record:
		down.Forget = append(down.Forget, it.ID)
	default:
		panic(noLeave)
	}
}

// Uphold repeats the leave that a node's last orders gave for Cached copies, apart from those that have been judged anew.
// Review touches a copy whenever that leave may have lapsed.
func Uphold(down *pb.Down, last *pb.Orders, judged []uint64) {
	down.Orders.Dispensable = changes.Revise(last.GetDispensable(), judged, down.Orders.Dispensable)
}

func (d Dispensable) entry() *pb.Entry {
	return &pb.Entry{Op: &pb.Entry_Collect{Collect: d.item.(checkpoint).Record.Id}}
}

func (d Dispensable) sweep() *storejob.Sweep {
	if d.item != (directories{}) {
		panic(noLeave)
	}
	return &storejob.Sweep{Stored: d.cat.Stored, LastDrain: d.cat.LastDrain, InUse: d.cat.DirsInUse()}
}

// stored reports whether the store has a copy's bundle, as of the last Review. An open call may have the run ID and number of an earlier allocation's.
func (co *Collector) stored(h *pb.Holding) bool {
	return co.secure[call{h.Run, h.Seq}] && co.copies.CommittedBundle(h.Bundle) != nil
}

// secureCalls returns the checkpoints that the store has. What retention has released is dropped by then.
func (co *Collector) secureCalls() map[call]bool {
	found := map[call]bool{}
	for _, k := range co.cat.Checkpoints {
		of := callOf(k)
		soFar, seen := found[of]
		found[of] = (soFar || !seen) && catalog.Secure(k)
	}
	maps.DeleteFunc(found, func(_ call, dispensable bool) bool { return !dispensable })
	return found
}

// thinnedCall returns the checkpoint in the drain, if it is thinned and no rollback has its bundles.
func (co *Collector) thinnedCall() call {
	k := co.cat.Find(co.cat.Drain.Id)
	shares := func(other *pb.Checkpoint) bool { return other != k && callOf(other) == callOf(k) }
	if !k.SingleCopy() || slices.ContainsFunc(co.cat.Checkpoints, shares) {
		return call{}
	}
	return callOf(k)
}
