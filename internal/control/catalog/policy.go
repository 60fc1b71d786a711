package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// Whole reports whether every bundle of a checkpoint can be read now.
type Whole func(*pb.Checkpoint) bool

// Retention is what garbage collection must leave.
type Retention struct {
	Collect []uint64        // to forget
	Local   map[uint64]bool // whose copies stay on the nodes
}

// Retain keeps the last keep saved checkpoints and the last keepDurable durable
// ones, and those that are pinned, draining or chosen. One that is not whole is
// kept but not counted, and so is one that was passed over. Of those that were
// released, only the store's copies count as the last saved.
func (c Catalog) Retain(keep, keepDurable int, whole Whole) Retention {
	r := Retention{Local: map[uint64]bool{}}
	saved, durable := 0, 0
	keep, keepDurable = max(1, keep), max(1, keepDurable)
	for _, k := range slices.Backward(c.Checkpoints) {
		id := k.Record.Id
		recent := saved < keep || id == c.Drain.Id || id == c.Run.GetChosen()
		// What is missing today may be back tomorrow, and then needs the rest of its copies.
		wanted := !k.Lost || c.Pinned(id) || saved == 0 && !k.PassedOver
		switch {
		case recent && id > c.Released, id == c.Run.GetChosen():
			r.Local[id] = wanted
		case c.Pinned(id), k.Manifest && (recent || durable < keepDurable):
			r.Local[id] = wanted && !k.Durable
		default:
			r.Collect = append(r.Collect, id)
		}
		if k.Saved && !k.Lost && !k.PassedOver && whole(k) {
			saved++
			if k.Durable {
				durable++
			}
		}
	}
	return r
}

// Candidates returns what a restore may use, newest first.
func (c Catalog) Candidates() []*pb.Checkpoint {
	var found []*pb.Checkpoint
	for _, k := range slices.Backward(c.Checkpoints) {
		if k.Saved && !k.Lost && !k.PassedOver && k.Record.Id >= c.Next.Floor {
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
	case k == nil || k.Lost || k.Manifest:
		return false
	case k.PassedOver:
		return c.Pinned(k.Record.Id)
	case !k.Saved:
		return k.ViaStore
	default:
		return chosen == 0 || k.Record.Id <= chosen
	}
}

// NextDrain returns the checkpoint to drain next, or nil: the newest, taking
// turns with the oldest pinned one.
func (c Catalog) NextDrain(whole Whole) *pb.Checkpoint {
	var newest, pinned *pb.Checkpoint
	for _, k := range c.Checkpoints {
		if !c.Drainable(k) || !whole(k) {
			continue
		}
		if k.Record.Id > c.Next.Floor && !k.PassedOver {
			newest = k
		}
		if pinned == nil && c.Pinned(k.Record.Id) {
			pinned = k
		}
	}
	if newest == nil || pinned != nil && c.Drain.PinTurn {
		return pinned
	}
	return newest
}
