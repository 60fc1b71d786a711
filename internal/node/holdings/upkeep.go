package holdings

import (
	"slices"

	"halyard.example/kedge/internal/base/tick"
)

// tendDisk follows the free space, undoes the work of cleaners, and leaves word for
// later jobs of what they may delete. It ends with the agent.
func (set *Set) tendDisk() {
	var marked []uint64
	var ordered, failing bool
	for set.Life.Err() == nil {
		select {
		case <-tick.Chore(tick.Chores, tick.RareChores):
		case <-set.Life.Done():
		}
		err := set.Disk.Tend()
		set.Lock()
		// Until a leader has spoken, the list that the last agent left stands.
		ids, told := slices.Sorted(slices.Values(set.Orders.Dispensable)), set.Orders.Copies > 0
		set.Unlock()
		if err == nil && told && (!ordered || !slices.Equal(ids, marked)) {
			err = set.Disk.MarkDispensable(ids)
			marked, ordered = ids, err == nil
		}
		if err != nil && !failing {
			set.Log.Warn("cannot keep up this node's directory", "error", err)
		}
		failing = err != nil
	}
}

// scratchPeriod is longer than the usual time between checkpoints.
const scratchPeriod = 60 * tick.Chores

func (set *Set) trimRooms() {
	for set.Life.Err() == nil {
		select {
		case <-tick.After(scratchPeriod):
		case <-set.Life.Done():
		}
		set.Pool.Rooms.Trim()
	}
}
