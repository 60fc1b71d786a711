package holdings

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/base/tick"
)

// lent reports whether a copy only borrows the job's memory, and so counts for no domain. A copy that a saved checkpoint
// counts on can leave no faster than the network takes it, and the job can grow faster. So memory counts only on a diskless node.
func (set *Set) lent(h *Holding) bool { return set.Disk != nil && h.File == nil }

// ReturnMemory drops the copies that have borrowed the job's memory, and those in memory that the store has or that stay only for their drain.
func (set *Set) ReturnMemory() {
	set.Lock()
	defer set.Unlock()
	var last []*Holding
	before := len(set.all)
	for id, h := range set.all {
		if h.inherited || !set.lent(h) && slices.Contains(set.Orders.Unproven, id) {
			last = append(last, h)
		} else if set.lent(h) || h.File == nil && (slices.Contains(set.Orders.Dispensable, id) || slices.Contains(set.Orders.Thinned, id)) {
			set.Log.Info("gave the job the memory of a copy that no saved checkpoint counts on", "bundle", Name(id))
			set.Drop(id)
		}
	}
	if len(set.all) < before { // the next call comes in a moment, if that was not enough
		return
	}
	for _, h := range last {
		set.askToDrop(h)
	}
}

// inherit takes over the duty of keeping last copies that are in another node's way, unless the ranks grow here too.
func (set *Set) inherit() {
	for _, id := range set.Orders.Bequeathed {
		if h := set.all[id]; h != nil && !h.inherited && h.Kept != nil && !h.Kept.Borrows() && !set.Pool.RanksGrow() {
			h.inherited = true
			set.Notify()
		}
	}
}

// askToDrop tells the leader that a copy is in the way. It orders the drop once the store's files have been checked, or the copy has an heir.
func (set *Set) askToDrop(h *Holding) {
	if !h.inTheWay {
		h.inTheWay = true
		set.Notify()
	}
}

// AwaitDisk returns once it is worth writing a lent copy to the disk. Each try on one that still hangs would stay, with its memory.
func (set *Set) AwaitDisk(ctx context.Context, id uint64) error {
	for h := set.Get(id); h != nil && set.lent(h) && set.Disk.Stalled() != nil; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-tick.After(stallCheck):
		}
	}
	return nil
}
