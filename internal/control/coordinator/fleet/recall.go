package fleet

import (
	"slices"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

// Recall adopts the records of earlier epochs, and decides when enough nodes
// have returned for the catalog to be trusted.
func (f *Fleet) Recall() {
	// A foreign record may have the ID of one of the log's own, which must come first.
	f.adoptInherited(func(record *pb.Record) bool { return !f.cat.History().Foreign(record) })
	if !f.cat.Recalled {
		f.awaitRoster()
	}
	if f.cat.Recalled {
		f.adoptInherited(func(record *pb.Record) bool {
			return f.recover || !f.cat.History().Foreign(record) || !f.RecordsMayBeAway() || !f.cat.History().MayHaveGiven(record)
		})
	}
	unheard := func(n *Node) bool { return n.hello.Incarnation == 0 || len(n.inherited) > 0 }
	if !f.cat.AllHeard && f.cat.Recalled && !f.cat.ForgotUnheard && !f.cat.Stored.Unheard && !slices.ContainsFunc(f.all, unheard) {
		f.term.Log(&pb.Entry{Op: &pb.Entry_AllHeard{AllHeard: true}})
	}
}

// adoptInherited takes in those of the live nodes' records that pass the test.
func (f *Fleet) adoptInherited(test func(*pb.Record) bool) {
	for _, n := range f.heard {
		var later []*pb.Record
		for _, record := range n.inherited {
			switch k := f.cat.Find(record.Id); {
			case !test(record):
				later = append(later, record)
			case f.cat.History().PinsAnother(record):
			case f.cat.Adoptable(record):
				f.term.Log(&pb.Entry{Op: &pb.Entry_Adopt{Adopt: record}})
			case k != nil && catalog.IsRollback(k) && !f.cat.RolledBack(record.Id):
				// If it was found in the store, it takes effect from there, whether or not a node has its record.
			case catalog.AwaitsLedger(k) && !k.InStore() && k.Record.EpochNonce == record.EpochNonce:
				// It was found in the store first. A node kept its record, so ranks may have heard that it is saved.
				f.term.Log(&pb.Entry{Op: &pb.Entry_ViaStore_{ViaStore: &pb.Entry_ViaStore{Id: record.Id, Off: true}}})
			}
		}
		n.inherited = later
	}
}

// awaitRoster logs that the records have been gathered, unless nodes are still worth waiting for.
func (f *Fleet) awaitRoster() {
	if f.cat.NewAllocation && !f.cat.HasDonors() && f.AllAnnouncedCame() {
		f.Forget(func(n *Node) bool { return n.hello.Incarnation == 0 })
	}
	if !f.cat.JobHasSaved() || !f.AwaitsNodes() || f.recover || f.term.Since(f.term.Started()) > f.term.RestoreWait() {
		f.term.Log(&pb.Entry{Op: &pb.Entry_Recalled{Recalled: true}})
	}
}

// BehindNodes reports whether a node has a record from what is this epoch's future, as after
// the store was put back from a backup. The epoch then makes way for a later one, which adopts the record.
func (f *Fleet) BehindNodes() bool {
	newest := f.cat.LastId
	for _, n := range f.heard {
		if ids := n.up.Records; len(ids) > 0 {
			newest = max(newest, ids[len(ids)-1])
		}
	}
	if newest == f.cat.LastId {
		return false
	}
	f.term.Vacate(newest)
	return true
}

// JudgeBehind is BehindNodes, and Behind then keeps the answer.
func (f *Fleet) JudgeBehind() bool {
	f.behind = f.BehindNodes()
	return f.behind
}
