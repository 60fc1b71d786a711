package catalog

import (
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
)

// A rollback commits an old checkpoint's bundles again under a new ID. It takes effect when it is saved, which
// brings in its gap. That names the command, so whoever knows of the effect can also tell a second try.

const leftNote = "left by a rollback"

// IsRollback reports whether k is a rollback's copy of another checkpoint.
func IsRollback(k *pb.Checkpoint) bool { return k.Record.Run == 0 && k.Record.Parent != 0 }

// RollingBack reports whether a rollback has yet to take effect. No restore may choose meanwhile.
func (c Catalog) RollingBack() bool { return slices.ContainsFunc(c.Checkpoints, unsavedRollback) }

func unsavedRollback(k *pb.Checkpoint) bool { return IsRollback(k) && !k.Saved }

// justRolledBack reports whether the job has saved nothing since a rollback.
func (c Catalog) justRolledBack() bool {
	for _, k := range slices.Backward(c.Checkpoints) {
		if k.Saved && !k.PassedOver {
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
	if !reach.Whole(source) {
		return nil, errcode.New(errcode.Lost, "checkpoint %d is not whole; bring back its nodes or files and run `kedge verify`, or pick another from `kedge list`", id)
	}
	change := &Change{EndsRun: true, ID: c.LastId + 1, Source: source}
	record := proto.CloneOf(source.Record)
	record.Parent, record.Run, record.Pin, record.Holds = id, 0, false, nil
	c.InheritHolds(record)
	abandoned := c.Abandoned()
	for _, k := range c.Checkpoints {
		if command.PinNewer && k.Record.Id > id && !abandoned(k) && !c.Pinned(k.Record.Id) && reach.Visible(k) && !reach.Lost(k) {
			change.pin(k, &pb.PinNote{Text: fmt.Sprint(leftNote, " to step ", record.Step)}, nil)
		}
	}
	change.add(&pb.Entry{Op: &pb.Entry_Commit_{Commit: &pb.Entry_Commit{Record: record, CopyOf: id, Branches: true, PinNewer: command.PinNewer}}, Command: command.Nonce},
		&pb.Event{Kind: "rollback", Id: change.ID, Step: record.Step, Detail: fmt.Sprint("to checkpoint ", id)})
	return change, nil
}

// PinLeft returns the change that pins a checkpoint which a rollback was to pin, but did not know of, or nil. It must be
// whole, since a node may also bring the record of one that was deleted long before.
func (c Catalog) PinLeft(whole Whole) *Change {
	for _, k := range c.Checkpoints {
		if c.leftToPin(k) && whole(k) {
			change := &Change{}
			change.pin(k, &pb.PinNote{Text: leftNote}, nil)
			return change
		}
	}
	return nil
}

func (c Catalog) leftToPin(k *pb.Checkpoint) bool {
	id := k.Record.Id
	if !k.PassedOver || c.Pinned(id) || c.wasUnpinned(id) {
		return false
	}
	var first *pb.Gap // to pass it over
	for _, g := range c.Next.Gaps {
		if g.Holds(id) && (first == nil || g.Before < first.Before) {
			first = g
		}
	}
	return first.GetPins()
}

// Abandoned returns a test for the checkpoints that were passed over, and from which the job does not descend.
func (c Catalog) Abandoned() func(*pb.Checkpoint) bool {
	rejoined := sync.OnceValue(c.Next.Rejoined)
	return func(k *pb.Checkpoint) bool { return k.PassedOver && !rejoined()(k.Record.Id) }
}

// beginRollback replaces any rollback that is not saved yet. If the store has the source, k is saved with its
// manifest, so that one entry of the store log both passes the floor over and gives it a successor.
func (c Catalog) beginRollback(k, source *pb.Checkpoint) {
	c.Checkpoints = slices.DeleteFunc(c.Checkpoints, unsavedRollback)
	c.fenceRuns()
	// The rule may name others on the line that the job returns to.
	c.Next.Spared = nil
	for _, other := range c.Checkpoints {
		if Secure(other) && !c.Pinned(other.Record.Id) {
			c.Next.Spared = append(c.Next.Spared, other.Record.Id)
		}
	}
	if source.Manifest {
		c.shareDir(k, source)
		k.ViaStore, k.Lone = len(k.Bad) == 0, len(k.Bad) == 0
	}
}

// shareDir lets a rollback use its source's files.
func (c Catalog) shareDir(k, source *pb.Checkpoint) {
	k.Dir, k.InStore, k.StoredBytes, c.NextChanged = source.Dir, slices.Clone(source.InStore), source.StoredBytes, true
	k.Bad = slices.Clone(source.Bad)
}

// drainedApart reports whether an earlier epoch began to drain a rollback to a directory of its own.
func (c Catalog) drainedApart(k, source *pb.Checkpoint) bool {
	return slices.ContainsFunc(c.Next.Unfinished, func(u *pb.Unfinished) bool { return u.Id == k.Record.Id && u.Dir != source.Dir })
}
