package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// Whole reports whether every bundle of a checkpoint can be read now.
type Whole func(*pb.Checkpoint) bool

// Candidate reports whether a restore that takes nothing older than floor may use k.
func Candidate(k *pb.Checkpoint, floor uint64) bool {
	return k.Saved() && !k.Lost() && !k.PassedOver && k.Record.Id >= floor
}

// Candidates returns what a restore may use, newest first.
func (c Catalog) Candidates() []*pb.Checkpoint {
	var found []*pb.Checkpoint
	for _, k := range slices.Backward(c.Checkpoints) {
		if Candidate(k, c.Next.Floor) {
			found = append(found, k)
		}
	}
	return found
}

// Choose returns the newest whole candidate, if any, and the newer ones that it passes over.
func (c Catalog) Choose(whole Whole) (chosen *pb.Checkpoint, passed []*pb.Checkpoint) {
	candidates := c.Candidates()
	if i := slices.IndexFunc(candidates, whole); i >= 0 {
		return candidates[i], candidates[:i]
	}
	return nil, candidates
}

// Drainable reports whether k may still become durable. One that the running
// job has fallen back from may not: that would raise the floor over the job.
func (c Catalog) Drainable(k *pb.Checkpoint) bool {
	switch chosen := c.Run.GetChosen(); {
	case k == nil || k.Lost() || k.InStore():
		return false
	case k == c.RollbackSource():
		return true
	case unsavedRollback(k):
		return k.Dir != ""
	case k.PassedOver:
		return c.Pinned(k.Record.Id) || k.Saved() && (c.HasDonors() || !c.Abandoned()(k))
	case !k.Saved():
		return k.ViaStore()
	default:
		return chosen == 0 || k.Record.Id <= chosen
	}
}

// DrainsForDonors reports whether a checkpoint that is Drainable would not be so without donors.
func (c Policy) DrainsForDonors(k *pb.Checkpoint) bool {
	return c.cat().Abandoned()(k) && !c.cat().Pinned(k.Record.Id) && k != c.cat().RollbackSource() && !unsavedRollback(k)
}

// NextDrain returns the checkpoint to drain next, or nil: the newest, taking
// turns with the oldest that is pinned or owed. The end of a round goes before a checkpoint that needs it.
func (c Policy) NextDrain(whole Whole) *pb.Checkpoint {
	newest, pinned := c.inLine(whole, c.Owed(whole))
	if newest == nil || pinned != nil && c.Drain.PinTurn {
		return pinned
	}
	return c.rounds().firstToDrain(newest, whole)
}

// inLine returns the two checkpoints that take turns for the store. Either may be nil, and they may be the same.
func (c Policy) inLine(whole Whole, owed []uint64) (newest, pinned *pb.Checkpoint) {
	for _, k := range c.Checkpoints {
		if !c.cat().Drainable(k) || !whole(k) {
			continue
		}
		if k.Record.Id > c.Next.Floor && !k.PassedOver {
			newest = k
		}
		// One of an earlier epoch that lacks only its log entry may be below the floor. Until it has that, it holds up whatever waits for the store.
		if pinned == nil && (c.cat().Pinned(k.Record.Id) || k.Saved() && k.ViaStore() || slices.Contains(owed, k.Record.Id)) {
			pinned = k
		}
	}
	return newest, pinned
}

// DrainOf returns the drain of k, or of nothing, with whose turn it is after that. Only the oldest that is pinned
// or owed uses their turn up. Under a rule in steps, the newest may be owed every time.
func (c Policy) DrainOf(k *pb.Checkpoint, whole Whole) *pb.Drain {
	drain := &pb.Drain{Id: k.GetRecord().GetId(), PinTurn: c.Drain.PinTurn}
	if k != nil && drain.Id != c.Drain.Id {
		owed := c.Owed(whole)
		_, pinned := c.inLine(whole, owed)
		drain.PinTurn = k != pinned || !c.cat().Pinned(drain.Id) && !slices.Contains(owed, drain.Id)
	}
	return drain
}
