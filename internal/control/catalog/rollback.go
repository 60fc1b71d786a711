package catalog

import (
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// A rollback commits an old checkpoint's bundles again under a new ID. It waits until the store has that source, and then adds a manifest
// to its directory. So one entry of the store log both passes the floor over, and gives it a successor. The gap in that entry
// names the command, so whoever knows of the effect can also tell a second try.

const leftNote = "left by a rollback"

// IsRollback reports whether k is a rollback's copy of another checkpoint.
func IsRollback(k *pb.Checkpoint) bool { return k.Record.Run == 0 && k.Record.Parent != 0 }

// SameData reports whether two checkpoints are of one call, as a rollback and its source are. Their bundles tell, since a run's ID may come again in another allocation.
func SameData(k, other *pb.Checkpoint) bool {
	ours, theirs := k.GetRecord(), other.GetRecord()
	known := ours.BundleCount() > 0 && theirs.BundleCount() > 0
	return known && ours.FirstBundleID() == theirs.FirstBundleID() && ours.RunId == theirs.RunId && ours.Seq == theirs.Seq
}

// RollingBack reports whether a rollback has yet to take effect. No restore may choose meanwhile.
func (c Catalog) RollingBack() bool { return slices.ContainsFunc(c.Checkpoints, unsavedRollback) }

func unsavedRollback(k *pb.Checkpoint) bool { return IsRollback(k) && !k.Saved() }

// RollbackSource returns the checkpoint that a rollback which has yet to take effect goes back to, or nil.
func (c Catalog) RollbackSource() *pb.Checkpoint {
	if i := slices.IndexFunc(c.Checkpoints, unsavedRollback); i >= 0 {
		return c.Find(c.Checkpoints[i].Record.Parent)
	}
	return nil
}

// justRolledBack reports whether the job has saved nothing since a rollback.
func (c Catalog) justRolledBack() bool {
	for _, k := range slices.Backward(c.Checkpoints) {
		if k.Saved() && !k.PassedOver {
			return IsRollback(k)
		}
	}
	return false
}

// RollbackOf returns the ID of the rollback that an earlier try of a command has made or begun, or 0.
func (c Catalog) RollbackOf(command *pb.Command) uint64 {
	gaps := c.Next.Gaps
	if i := slices.IndexFunc(c.Checkpoints, unsavedRollback); i >= 0 {
		gaps = slices.Concat(gaps, c.Checkpoints[i].Record.Gaps)
	}
	if i := slices.IndexFunc(gaps, func(g *pb.Gap) bool { return g.Command == command.Nonce }); i >= 0 && command.Nonce != 0 {
		return gaps[i].Before
	}
	return 0
}

// RolledBack reports whether the rollback with this ID has taken effect.
func (c Catalog) RolledBack(id uint64) bool {
	return slices.ContainsFunc(c.Next.Gaps, func(g *pb.Gap) bool { return g.Before == id })
}

func (c Catalog) rollback(source *pb.Checkpoint, command *pb.Command, reach Reach) (*Change, error) {
	id := source.Record.Id
	if !reach.Whole(source) || source.Summarized() {
		return nil, errcode.New(errcode.Lost, "checkpoint %d is not whole; bring back its nodes or files and run `kedge verify`, or pick another from `kedge list`", id)
	}
	change := &Change{EndsRun: true, ID: c.LastId + 1}
	record := proto.CloneOf(source.Record)
	record.Parent, record.Run, record.Pin, record.Holds, record.Foreign = id, 0, false, nil, false
	c.InheritHolds(record)
	leaves, note := c.leftFor(source), fmt.Sprint(leftNote, " to step ", record.Step)
	for _, k := range c.Checkpoints {
		// The rollback may wait for long, or fail, and its pins come only with it.
		if left := k.Record.Id; command.PinNewer && leaves(k) && !c.Policy().usersPin(left) && reach.Visible(k) && !reach.Lost(k) {
			record.Holds = append(record.Holds, &pb.Hold{Id: left, By: change.ID, Reason: note})
		}
	}
	change.add(&pb.Entry{Op: &pb.Entry_Commit_{Commit: &pb.Entry_Commit{Record: record, CopyOf: id, Branches: true, PinNewer: command.PinNewer}}, Command: command.Nonce},
		&pb.Event{Kind: "rollback", Id: change.ID, Step: record.Step, Detail: fmt.Sprint("to checkpoint ", id)})
	return change, nil
}

// leftFor returns a test for the checkpoints that the job descends from now, and would not after a rollback to source.
// On the way to another branch, those can have lower IDs.
func (c Catalog) leftFor(source *pb.Checkpoint) func(*pb.Checkpoint) bool {
	after := &pb.Ledger{Gaps: append(slices.Clone(c.Next.Gaps), &pb.Gap{After: source.Record.Id, Before: c.LastId + 1})}
	abandoned, rejoined := c.Abandoned(), after.Rejoined()
	return func(k *pb.Checkpoint) bool {
		id := k.Record.Id
		return k != source && !abandoned(k) && (id > source.Record.Id || k.PassedOver && !rejoined(id) || neverHad(source.Record, k.Record))
	}
}

// PinLeft returns the change that pins a checkpoint which a rollback was to pin, but did not know of, or nil. It must be
// whole, since a node may also bring the record of one that was deleted long before.
func (c Catalog) PinLeft(whole Whole) *Change {
	for _, k := range c.Checkpoints {
		if c.leftToPin(k) && whole(k) {
			change := &Change{}
			change.pin(k, c.Policy().usersNote(k.Record.Id, leftNote), nil)
			return change
		}
	}
	return nil
}

func (c Catalog) leftToPin(k *pb.Checkpoint) bool {
	id := k.Record.Id
	if !k.PassedOver || c.Policy().usersPin(id) || c.wasUnpinned(id) && !slices.Contains(c.Next.Repin, id) {
		return false
	}
	return slices.ContainsFunc(c.Next.Gaps, func(g *pb.Gap) bool {
		return g.Pins && g.Holds(id) && !c.deletedBefore(g, id) && descends(slices.DeleteFunc(slices.Clone(c.Next.Gaps), func(other *pb.Gap) bool { return other.Before >= g.Before }), id)
	})
}

// deletedBefore reports whether a checkpoint had been deleted when g's rollback came, so that it was not left behind. A node may still bring its copies.
func (c Catalog) deletedBefore(g *pb.Gap, id uint64) bool {
	k := c.Find(id)
	return id <= g.Outdated && !k.InStore() && !k.GetRecord().GetForeign() && !c.Pinned(id)
}

// descends reports whether a job with these gaps descends from checkpoint id.
func descends(gaps []*pb.Gap, id uint64) bool {
	return (&pb.Ledger{Gaps: gaps}).Descent(nil).Descends(id, 0)
}

// Abandoned returns a test for the checkpoints that were passed over, and from which the job does not descend.
func (c Catalog) Abandoned() func(*pb.Checkpoint) bool {
	rejoined := sync.OnceValue(c.Next.Rejoined)
	return func(k *pb.Checkpoint) bool { return k.PassedOver && !rejoined()(k.Record.Id) }
}

// beginRollback replaces any rollback that is not saved yet.
func (c editor) beginRollback(k, source *pb.Checkpoint) {
	c.Checkpoints = slices.DeleteFunc(c.Checkpoints, unsavedRollback)
	c.fenceRuns()
	c.dateChoice()
	// The rule may name others on the line that the job returns to.
	c.Next.Spared = nil
	for _, other := range c.Checkpoints {
		if Secure(other) && !c.cat().Pinned(other.Record.Id) {
			c.Next.Spared = append(c.Next.Spared, other.Record.Id)
		}
	}
	k.Route = pb.Checkpoint_BY_STORE
	if source.InStore() {
		c.shareDir(k, source)
	}
}

// sourceDrained lets the rollback go on that waited for source, if one did.
func (c editor) sourceDrained(source *pb.Checkpoint) {
	for _, k := range c.Checkpoints {
		if unsavedRollback(k) && k.Record.Parent == source.Record.Id {
			c.shareDir(k, source)
		}
	}
}

// shareDir lets a rollback use its source's files.
func (c editor) shareDir(k, source *pb.Checkpoint) {
	k.Dir, k.Written, k.StoredBytes, c.NextChanged = source.Dir, slices.Clone(source.Written), source.StoredBytes, true
	k.Health.Bad = slices.Clone(source.Health.Bad)
}
