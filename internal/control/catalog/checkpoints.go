package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// commit gives a record the next ID. Nobody is told until it is saved.
func (c editor) commit(op *pb.Entry_Commit, command uint64) {
	if c.LastId++; c.Run != nil {
		c.Run.HandedOn = 0
	}
	k := &pb.Checkpoint{Record: op.Record, Version: c.Version, Health: &pb.Checkpoint_Health{}}
	k.Record.Id, k.Record.EpochNonce, k.Record.LogEntry = c.LastId, c.Stored.Nonce, c.Stored.Number
	k.Record.Epoch, k.Record.Ancestry = c.Stored.Epoch, ancestry(c.Stored)
	gap := &pb.Gap{After: k.Record.Parent, Before: c.LastId, Command: command, Pins: op.PinNewer}
	if gap.Pins {
		gap.Outdated = c.Next.Outdated
	}
	if source := c.cat().Find(op.CopyOf); source != nil {
		gap.Ancestors = c.cat().History().foreignAncestors(source)
		c.beginRollback(k, source)
	} else {
		c.Run.SettledSeq, c.Run.Branches = k.Record.Seq, false
		if !op.Branches || gap.After+1 == gap.Before {
			gap = nil
		}
	}
	c.attachNotices(k.Record, gap)
	if n := len(c.Checkpoints); n > 0 {
		Share(k.Record, c.Checkpoints[n-1].Record)
	}
	c.Checkpoints = append(c.Checkpoints, k)
}

// fenceRuns keeps this and later epochs from resuming any run so far, by logging a number that no run has.
func (c editor) fenceRuns() {
	c.Serial++
	c.Next.Run, c.NextChanged = c.Serial, true
}

func advance(k *pb.Checkpoint, to pb.Checkpoint_Stage) { k.Stage = max(k.Stage, to) }

func (c editor) save(k *pb.Checkpoint) {
	advance(k, pb.Checkpoint_SAVED)
	c.NextChanged = c.NextChanged || c.cat().HasDonors() // one that takes the job back must know what to wait for
	record := k.Record
	// A rollback may go to another job's checkpoint, from before a reset.
	if c.Next.Job != record.Job || c.Next.Size != record.Size {
		c.Next.Job, c.Next.Size, c.NextChanged = record.Job, record.Size, true
	}
	if record.Pin {
		c.pin(record.Id)
	}
	c.descendFrom(record)
	c.noteWentOn(k)
	if c.Run != nil && c.Run.Origin == record.Run {
		c.Run.Chosen = 0
		c.setOutcome(&pb.Outcome{Seq: record.Seq, Step: record.Step, Id: record.Id})
	}
}

// noteWentOn gives up what only earlier epochs knew of, if k is a run's save in this one that the job may hear of.
// One that is withheld passes nothing over yet, and a later epoch may never learn of it.
func (c editor) noteWentOn(k *pb.Checkpoint) {
	if id := k.Record.Id; !k.Saved() || k.Record.Run == 0 || c.cat().Inherited(id) || c.cat().Withheld(id) {
		return
	}
	c.HasSaved = true
	c.stopLookingBack()
	c.giveUpUnfinished()
}

func (c editor) nameJob(record *pb.Record) {
	if c.Next.Job == "" {
		c.Next.Job, c.Next.Size, c.NextChanged = record.Job, record.Size, true
	}
}

// Adoptable reports whether a record from a node's disk is news to this epoch.
func (c Catalog) Adoptable(record *pb.Record) bool {
	id, next := record.Id, c.Next
	fits := next.Job == "" || next.Job == record.Job || c.Pinned(id)
	if c.History().Foreign(record) {
		fits = (next.Job == record.Job || !c.History().turnedFrom(record)) && c.Find(id) == nil
	}
	return fits && c.Inherited(id) && id > next.ResetAt && Unread(c.Find(id)) && !slices.Contains(c.Collected, id)
}

// Unread reports whether k is nil, or is known only by its ID because its manifest could not be read.
func Unread(k *pb.Checkpoint) bool { return k == nil || k.Lost() && len(k.Record.Bundles) == 0 }

// adopt takes in a record of an earlier epoch. It may never have been reported
// saved, so its own gaps do not count yet.
func (c editor) adopt(record *pb.Record) {
	i, listed := c.cat().position(record.Id)
	if listed {
		c.regain(record)
		return
	}
	foreign := c.cat().History().Foreign(record)
	if foreign { // its manifest must say so, since the log may be lost
		record = proto.CloneOf(record)
		record.Foreign = true
	}
	k := &pb.Checkpoint{Record: record, Stage: pb.Checkpoint_SAVED, Health: &pb.Checkpoint_Health{}, PassedOver: foreign || InGap(c.Next.Gaps, record.Id)}
	c.Checkpoints = slices.Insert(c.Checkpoints, i, k)
	c.inheritDir(k)
	if source := c.cat().Find(record.Parent); IsRollback(k) && !foreign && !Unread(source) && source.InStore() && (k.Dir == "" || k.Dir == source.Dir) {
		c.shareDir(k, source)
	}
	c.nameJob(record)
	c.attribute(record)
	if record.Pin && !c.cat().wasUnpinned(record.Id) {
		c.pin(record.Id)
	}
}

func (c editor) startDrain(drain *pb.Drain) {
	c.Drain = drain
	if k := c.cat().Find(drain.Id); k != nil && k.Dir == "" {
		c.LastDrain++
		k.Dir, k.Written = ledger.Dir(drain.Id, c.LastDrain), make([]bool, len(k.Record.Bundles))
		c.NextChanged = true
	}
}

func (c editor) markManifest(k *pb.Checkpoint) {
	if !k.Saved() {
		c.save(k)
	}
	advance(k, pb.Checkpoint_IN_STORE)
	c.NextChanged = true
	c.sourceDrained(k)
	if !c.cat().justRolledBack() && !c.cat().RollingBack() {
		c.Next.Spared = nil
	}
	// A pin that was passed over is kept for study. No restore has to reach it.
	if !k.PassedOver {
		c.Next.Floor = max(c.Next.Floor, k.Record.Id)
	}
}

func (c editor) lose(id, bundle uint64) {
	k := c.cat().Find(id)
	k.Health.Lost, k.Health.LostBundle, c.NextChanged = true, bundle, c.NextChanged || k.InStore()
}

func (c editor) upkeep(change *pb.Upkeep) {
	switch op := change.Op.(type) {
	case *pb.Upkeep_Lose_:
		c.lose(op.Lose.Id, op.Lose.Bundle)
	case *pb.Upkeep_Found:
		c.found(op.Found)
	case *pb.Upkeep_Regained:
		c.regain(op.Regained)
	case *pb.Upkeep_Named_:
		setVersions(c.cat().Find(op.Named.Id), op.Named.Versions)
	case *pb.Upkeep_Flawed:
		c.markFiles(op.Flawed, true)
	case *pb.Upkeep_Mended:
		c.markFiles(op.Mended, false)
	case *pb.Upkeep_Patrolled:
		c.Next.Patrol = op.Patrolled // it goes with the next entry, and is worth none of its own
	case *pb.Upkeep_Swept_:
		c.Next.Tombstones = slices.DeleteFunc(c.Next.Tombstones, func(dir string) bool { return slices.Contains(op.Swept.Dirs, dir) })
		// After a reset, `kedge recover` must be able to tell files that were put back from those that are still to go.
		c.NextChanged = c.NextChanged || c.Next.Job == "" && c.Next.ResetAt != 0
	case *pb.Upkeep_Keep_:
		if !retention.Stored(op.Keep.Rule).Covers(c.cat().Rule()) {
			c.Next.Spared = nil
		}
		c.Next.Keep, c.Next.KeepDurable, c.Next.KeepRule, c.NextChanged = op.Keep.Saved, op.Keep.Durable, op.Keep.Rule, true
	case *pb.Upkeep_Note:
		c.setNote(op.Note)
	case *pb.Upkeep_Resumed_:
		c.resume(op.Resumed)
	case *pb.Upkeep_GiveUpUnfinished:
		c.giveUpUnfinished()
	case *pb.Upkeep_UnknownPins:
		c.Next.UnknownPins, c.NextChanged = op.UnknownPins, true
	case *pb.Upkeep_Thin:
		c.cat().Find(op.Thin).Health.Thinned = true
	case *pb.Upkeep_Unthin:
		c.cat().Find(op.Unthin).Health.Thinned = false
	case *pb.Upkeep_Summarize:
		c.summarize(op.Summarize)
	case *pb.Upkeep_Expand:
		c.expand(op.Expand)
	case *pb.Upkeep_GiveUp:
		c.giveUp(op.GiveUp)
	case *pb.Upkeep_Waive:
		c.closeMissed(func(m *pb.MissedPin) bool { return hasMiss(op.Waive, m) })
	}
}

// collect forgets a checkpoint. If it has a directory, the next store log entry has the tombstone.
func (c editor) collect(id uint64) {
	i, _ := c.cat().position(id)
	c.NextChanged = c.NextChanged || c.Checkpoints[i].Dir != ""
	// A command with no agents cannot know what the nodes keep.
	if c.Recalled && alive(c.Checkpoints[i]) && !slices.ContainsFunc(c.Checkpoints[:i], func(k *pb.Checkpoint) bool { return !k.Durable() && !c.cat().Pinned(k.Record.Id) }) {
		c.Next.Outdated = max(c.Next.Outdated, id)
	}
	c.Checkpoints = slices.Delete(c.Checkpoints, i, i+1)
	if c.cat().Inherited(id) {
		c.Collected = append(c.Collected, id)
	}
}

// Relic reports whether k may be only the record of a checkpoint that was deleted, which a node has brought back.
func (c Catalog) Relic(k *pb.Checkpoint) bool {
	id := k.Record.Id
	return id <= c.Next.Outdated && id < c.Stored.Floor && !k.InStore() && !k.Record.Foreign && !c.Pinned(id)
}
