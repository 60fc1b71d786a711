package agent

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/node/tier"
)

// tendInterval is how soon the agent sees what others have done to its disk.
const tendInterval = 2 * time.Second

// tendDisk follows the free space, undoes the work of cleaners, and leaves word for
// later jobs of what they may delete. It ends with the agent.
func (a *Agent) tendDisk() {
	var marked []uint64
	var ordered, failing bool
	for a.ctx.Err() == nil {
		select {
		case <-time.After(tendInterval):
		case <-a.ctx.Done():
		}
		err := a.disk.Tend()
		a.reportMissing()
		a.mu.Lock()
		// Until a leader has spoken, the list that the last agent left stands.
		ids, told := slices.Sorted(slices.Values(a.orders.Dispensable)), a.orders.Copies > 0
		a.mu.Unlock()
		if err == nil && told && (!ordered || !slices.Equal(ids, marked)) {
			err = a.disk.MarkDispensable(ids)
			marked, ordered = ids, err == nil
		}
		if err != nil && !failing {
			a.log.Warn("cannot keep up this node's directory", "error", err)
		}
		failing = err != nil
	}
}

// reportMissing tells the leader of files that were removed, so that it counts them no more and has them replaced.
func (a *Agent) reportMissing() {
	a.mu.Lock()
	held := slices.Collect(maps.Values(a.holdings))
	a.mu.Unlock()
	for _, h := range held {
		if h.file != nil && !h.file.Damaged.Load() && h.file.Missing() && a.held(h.index.ID) == h {
			a.reportDamage(h.index.ID, a.config.Name, diskError(fs.ErrNotExist))
		}
	}
}

// diskFull explains why the disk has no room for a shard.
func (a *Agent) diskFull(need int64) error {
	err := explainFull(tier.ErrFull, "disk", need, a.disk.Usage)
	var others int64
	for _, bytes := range a.disk.Others() {
		others += bytes
	}
	if others == 0 || a.config.Disk != 0 {
		return err
	}
	return fmt.Errorf("%w, beside %s of other jobs' copies in %s", err, units.Size(others), a.config.Dir)
}
