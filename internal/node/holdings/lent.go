package holdings

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

// countedShare is the part of the job's memory limit, as one in so many, up to which a copy in memory may count for a domain.
const countedShare = 32

// lends reports whether a copy of so many bytes only borrows the job's memory until it is on the disk. A copy that a saved
// checkpoint counts on can leave no faster than the network takes it, and the job can grow faster. So a lent one never counts.
func (set *Set) lends(bytes int64) bool {
	return set.Disk != nil && bytes > max(smallBundle, set.Pool.Limit()/countedShare)
}

// ReturnMemory drops the copies that have borrowed the job's memory, and those in memory that the store has.
func (set *Set) ReturnMemory() {
	set.Lock()
	defer set.Unlock()
	for id, h := range set.all {
		if h.lent || h.File == nil && slices.Contains(set.Orders.Dispensable, id) {
			set.Log.Info("gave the job the memory of a copy that no saved checkpoint counts on", "bundle", Name(id))
			set.Drop(id)
		}
	}
}

// readLent copies a chunk out. A reader that waits for a disk, a peer or the store would otherwise keep all of the memory from the job.
func readLent(kept *tier.Kept, ref bundle.Ref) (bundle.Packed, func(), error) {
	return IntoRoom(func(room []byte) (bundle.Packed, error) {
		p, release := kept.Read(ref)
		defer release()
		p.Data = room[:copy(room, p.Data)]
		return p, nil
	})
}

// AwaitDisk returns once it is worth writing a lent copy to the disk. Each try on one that still hangs would stay, with its memory.
func (set *Set) AwaitDisk(ctx context.Context, id uint64) error {
	for h := set.Get(id); h != nil && h.lent && set.Disk.Stalled() != nil; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-tick.After(stallCheck):
		}
	}
	return nil
}
