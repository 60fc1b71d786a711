package fleet

import (
	"iter"
	"maps"
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/changes"
	"halyard.example/kedge/internal/format/pb"
)

// broughtRecords are those that a node had when it connected, and still has: the nonces of their epochs, by ID. After a backup
// of the store was put back, one of them may have the ID of another checkpoint.
type broughtRecords map[uint64]uint64

func (b broughtRecords) keepOnly(ids []uint64) {
	maps.DeleteFunc(b, func(id, _ uint64) bool { return !changes.Has(ids, id) })
}

// mistakes reports whether the node's record of k's ID is not k's. k may be nil.
func (b broughtRecords) mistakes(k *pb.Checkpoint) bool {
	nonce, has := b[k.GetRecord().GetId()]
	return has && !catalog.Unread(k) && nonce != k.Record.EpochNonce
}

func bring(records []*pb.Record) broughtRecords {
	brought := broughtRecords{}
	for _, record := range records {
		brought[record.Id] = record.EpochNonce
	}
	return brought
}

// KeepsRecord reports whether n lists k's record.
func (n *Node) KeepsRecord(k *pb.Checkpoint) bool {
	return changes.Has(n.up.Records, k.Record.Id) && !n.brought.mistakes(k)
}

// Keeping returns the nodes of this allocation that are up, and list k's record.
func (f *Fleet) Keeping(k *pb.Checkpoint) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for _, n := range f.recordHolders[k.Record.Id] {
			if !n.brought.mistakes(k) && !yield(n) {
				return
			}
		}
	}
}

func (f *Fleet) listRecords(n *Node, ids []uint64) {
	for _, id := range ids {
		if n.CopiesCount() {
			f.recordHolders[id] = append(f.recordHolders[id], n)
		}
	}
}

func (f *Fleet) unlistRecords(n *Node, ids []uint64) {
	for _, id := range ids {
		if f.recordHolders[id] = slices.DeleteFunc(f.recordHolders[id], func(m *Node) bool { return m == n }); len(f.recordHolders[id]) == 0 {
			delete(f.recordHolders, id)
		}
	}
}

// SyncsRecords reports whether the records that n lists are on its disk.
func (n *Node) SyncsRecords() bool { return !n.hello.Diskless && !n.up.Unsynced }

// HasUnjudged reports whether n has brought a record with this ID that has yet to be adopted or turned down.
func (n *Node) HasUnjudged(id uint64) bool {
	return slices.ContainsFunc(n.inherited, func(record *pb.Record) bool { return record.Id == id })
}

// HasAnother reports whether n's record of k's ID is not k's. k may be nil.
func (n *Node) HasAnother(k *pb.Checkpoint) bool { return n.brought.mistakes(k) }
