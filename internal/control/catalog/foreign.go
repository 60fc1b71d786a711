package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// keptEpochs is how many epochs the store log lists. Records from before those are taken on trust.
const keptEpochs = 1024

// ListEpoch adds a claim's own epoch to its list.
func ListEpoch(claim *pb.Ledger) {
	claim.Epochs = last(append(claim.Epochs, &pb.Epoch{Number: claim.Epoch, Nonce: claim.Nonce}), keptEpochs)
}

// ListOldEpochs notes that entry's log has had every epoch up to its own, if a release that lists none has written it. It is for an
// entry that is about to be followed.
func ListOldEpochs(entry *pb.Ledger) {
	listed := slices.ContainsFunc(entry.Epochs, func(e *pb.Epoch) bool { return e.Nonce == entry.Nonce || coversOld(e, entry.Epoch) })
	if entry.Number != 0 && !listed {
		entry.Epochs = append(entry.Epochs, &pb.Epoch{Number: entry.Epoch})
	}
}

// Traces is how far the job had got by the store's files outside the log, which may be newer than the log.
type Traces struct {
	Epoch uint64 // the last that has had a lease
	ID    uint64 // the highest that has begun to drain
	Drain uint64 // the highest number of a drain
}

// EndEpoch notes that entry's epoch has no log entry after last, and how far the whole store shows the job to have got.
func EndEpoch(entry *pb.Ledger, last uint64, traces Traces) {
	i := slices.IndexFunc(entry.Epochs, func(e *pb.Epoch) bool { return e.Nonce == entry.Nonce || coversOld(e, entry.Epoch) })
	if i < 0 {
		return
	}
	e := entry.Epochs[i]
	e.LastEntry = last
	e.Run = max(e.Run, entry.Run, traces.Drain, traces.Epoch*epochSpan) // runs and drains are numbered together
	e.Floor = max(e.Floor, footing(entry, entry.Gaps), traces.ID)
}

// footing returns the ID of the newest durable checkpoint, or of a later reset or step back behind it.
func footing(entry *pb.Ledger, gaps []*pb.Gap) uint64 {
	id := max(entry.Floor, entry.ResetAt)
	for _, g := range gaps {
		if g.Holds(entry.Floor) {
			id = max(id, g.Before)
		}
	}
	return id
}

// follows reports whether a record goes straight on from the store as it was when e ended, whatever its log had lost by then.
// The store showed that the record's run or epoch had begun, and lacked no durable checkpoint, reset or step back that the record knew of.
// Every ID that the log has given out since is higher, so the job's later saves pass such a record over like any other.
func follows(e *pb.Epoch, record *pb.Record) bool {
	epoch := EpochOf(record.Id)
	unlogged := e.Number < epoch && epoch <= EpochOf(e.Run)
	begun := e.Nonce == record.EpochNonce && (record.Run != 0 && record.Run <= e.Run || record.Id <= e.Floor)
	return record.EpochNonce != 0 && (unlogged || begun) && record.LogFloor <= e.Floor
}

// TakeEpochIn lets a log that is behind its own data believe the epoch of a manifest, as far as that manifest.
func TakeEpochIn(entry *pb.Ledger, record *pb.Record) {
	ListOldEpochs(entry)
	reaches := func(e *pb.Epoch) bool { return e.Nonce == record.EpochNonce && e.LastEntry >= record.LogEntry }
	if unlisted(entry, record) || len(entry.Epochs) > 0 && record.LogEntry > entry.Number && !slices.ContainsFunc(entry.Epochs, reaches) {
		entry.Epochs = append(entry.Epochs, &pb.Epoch{Number: EpochOf(record.Id), Nonce: record.EpochNonce, LastEntry: record.LogEntry, Run: record.Run, Floor: record.Id})
	}
}

func coversOld(e *pb.Epoch, number uint64) bool { return e.Nonce == 0 && number <= e.Number }

// Foreign reports whether a record is of an epoch, or a part of one, that entry's log never had, as after the store was put
// back from a backup. Its ID then says nothing of whether it comes after the log's checkpoints.
func Foreign(entry *pb.Ledger, record *pb.Record) bool {
	return unlisted(entry, record) && !slices.ContainsFunc(entry.Epochs, func(e *pb.Epoch) bool { return follows(e, record) })
}

// unlisted is Foreign by the log alone.
func unlisted(entry *pb.Ledger, record *pb.Record) bool {
	return foreignEpoch(entry, EpochOf(record.Id), record.EpochNonce, record.LogEntry)
}

// Unannounced reports whether entry's log has nothing that a record's epoch wrote after the commit, and has not passed the record over.
// If the record has a manifest, the log is then an old one, since a drain is announced first.
func Unannounced(entry *pb.Ledger, record *pb.Record) bool {
	return foreignEpoch(entry, EpochOf(record.Id), record.EpochNonce, record.LogEntry+1) && !InGap(entry.Gaps, record.Id)
}

// Foreign is the function of that name, but also knows the records that an earlier release wrote after a backup of their own epoch.
func (c Catalog) Foreign(record *pb.Record) bool {
	return Foreign(c.Next, record) || record.EpochNonce == 0 && c.goesBackUnexplained(record)
}

// goesBackUnexplained reports whether a record is of an earlier step than the newest durable checkpoint, though no reset, gap,
// parent or earlier save of its run says why. A record leaves a gap out only if its log had it, so this is not that log.
func (c Catalog) goesBackUnexplained(record *pb.Record) bool {
	id := c.Next.Floor
	floor, parent := c.Find(id), c.Find(record.Parent)
	replaces := parent != nil && record.Parent >= id && !parent.PassedOver
	// The parent may have been collected, but no reset or rollback comes between two saves of one run.
	sameRun := func(k *pb.Checkpoint) bool {
		return k.Record.Run == record.Run && record.Run != 0 && k.Record.EpochNonce == 0 && id < k.Record.Id && k.Record.Id < record.Id && !k.PassedOver
	}
	if Unread(floor) || record.Id <= id || replaces || slices.ContainsFunc(c.Checkpoints, sameRun) || InGap(record.Gaps, id) || InGap(c.Next.Gaps, id) {
		return false
	}
	// A program that names its checkpoints may count each name apart. Only a reset sets the job's clock back.
	return record.Step < floor.Record.Step && (record.Label == "" || record.ClockMs < floor.Record.ClockMs)
}

func foreignEpoch(entry *pb.Ledger, number, nonce, logEntry uint64) bool {
	had := func(e *pb.Epoch) bool { return e.Nonce == nonce && (e.LastEntry == 0 || logEntry <= e.LastEntry) }
	if nonce == 0 {
		had = func(e *pb.Epoch) bool { return coversOld(e, number) }
	}
	return (nonce == 0 || nonce != entry.Nonce) && len(entry.Epochs) > 0 && number >= entry.Epochs[0].Number && !slices.ContainsFunc(entry.Epochs, had)
}

// Believed returns the notices that a node keeps, or nil if they are a foreign epoch's, whose IDs may name other checkpoints.
func (c Catalog) Believed(kept *pb.Notices) *pb.Notices {
	if epoch := cmp.Or(kept.GetEpoch(), &pb.Epoch{Number: lastEpochIn(kept)}); foreignEpoch(c.Next, epoch.Number, epoch.Nonce, 0) {
		return nil
	}
	return kept
}

// lastEpochIn is for the notices of release 0.3.0 and earlier, which do not name their epoch.
func lastEpochIn(notices *pb.Notices) uint64 {
	var id uint64
	for _, g := range notices.GetGaps() {
		id = max(id, g.Before)
	}
	for _, p := range notices.GetPins() {
		id = max(id, p.Id)
	}
	for _, m := range notices.GetMissed() {
		id = max(id, m.Before)
	}
	return EpochOf(id)
}

// PinsAnother reports whether a record's ID is that of a pin of another call, as it can be after a backup was put back.
func (c Catalog) PinsAnother(record *pb.Record) bool {
	return c.Pinned(record.Id) && slices.ContainsFunc(c.Next.PinnedCalls, func(p *pb.PinnedCall) bool {
		return p.Id == record.Id && p.RunId != "" && (p.RunId != record.RunId || p.Seq != record.Seq)
	})
}

// MayHaveGiven reports whether a run of this log may have saved another checkpoint under a record's ID, which a restore could still want.
func (c Catalog) MayHaveGiven(record *pb.Record) bool {
	ran := func(e *pb.Epoch) bool {
		return e.Number == EpochOf(record.Id) && e.Nonce != record.EpochNonce && e.Run > e.Number*epochSpan
	}
	return record.Id > c.Next.Floor && slices.ContainsFunc(c.Next.Epochs, ran)
}

// PinForeign returns the change that pins the newest whole foreign checkpoint, or nil. It may be the only copy of the user's latest work.
func (c Catalog) PinForeign(whole Whole) *Change {
	for _, k := range slices.Backward(c.Checkpoints) {
		if id := k.Record.Id; c.ofAnotherTime(k) && whole(k) {
			if k.Manifest || c.Pinned(id) || c.wasUnpinned(id) {
				return nil
			}
			change := &Change{}
			change.pin(k, &pb.PinNote{Text: fmt.Sprintf("the nodes have this, but the store is from another time, as a backup is; to go on from here, run `kedge rollback %d`", id)}, nil)
			return change
		}
	}
	return nil
}

// ofAnotherTime also counts one that was believed for following the store's data, if the job has gone on without it.
func (c Catalog) ofAnotherTime(k *pb.Checkpoint) bool {
	return k.PassedOver && (c.Foreign(k.Record) || unlisted(c.Next, k.Record))
}

// AwaitsPin reports whether PinForeign or PinLeft would pin k if the rest of its copies came.
func (c Catalog) AwaitsPin(k *pb.Checkpoint, whole Whole) bool {
	id := k.Record.Id
	if k.Lost || k.Manifest || c.wasUnpinned(id) || whole(k) {
		return false
	}
	newer := func(other *pb.Checkpoint) bool { return other.Record.Id > id && c.ofAnotherTime(other) && whole(other) }
	return c.leftToPin(k) || c.ofAnotherTime(k) && !slices.ContainsFunc(c.Checkpoints, newer)
}
