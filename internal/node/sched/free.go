package sched

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/affinity"
)

// After a crowded snapshot, this many must be calm before the workers help
// again. Their own absence may be what made it calm.
const calmSnapshots = 8

// The client's helper thread waits for its own rank, which shows nothing.
const helperName = "kedge-helper\n"

// HasFreeCore says whether the agent can work on the rank's snapshot at no cost to the rank.
func (seat *Seat) HasFreeCore(bytes int64) bool {
	own := affinity.OfThread(0)
	if ranks := affinity.OfThread(seat.pid); len(ranks) > 0 && len(own.Without(affinity.Machine().WithSiblings(ranks))) == len(own) {
		return true
	}
	return !seat.s.Full() && seat.observe(bytes)
}

// observe returns what earlier snapshots showed, or false at first, and
// measures how long the rank waits for a core during this one. Counting cores cannot
// tell, since other jobs may have them.
func (seat *Seat) observe(bytes int64) (free bool) {
	free = seat.calm.Load() > 0
	if bytes < bundle.ChunkBytes {
		return free // too little work to show
	}
	go func() {
		time.Sleep(time.Millisecond) // the rank's call is about to return
		start, before := time.Now(), timeRunnable(seat.pid)
		// About five copies of the shard, which is less than it takes to save.
		time.Sleep(max(time.Duration(bytes/2), 20*time.Millisecond))
		for thread, waited := range timeRunnable(seat.pid) {
			if waited-before[thread] > time.Since(start)/10 {
				seat.calm.Store(1 - calmSnapshots)
				return
			}
		}
		seat.calm.Add(1)
	}()
	return free
}

// timeRunnable returns how long each of a process's threads has waited for a
// core in all, if the kernel says.
func timeRunnable(pid int) map[string]time.Duration {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
	waits := make(map[string]time.Duration, len(threads))
	for _, thread := range threads {
		var ran, waited time.Duration
		name, _ := os.ReadFile(thread + "/comm")
		text, _ := os.ReadFile(thread + "/schedstat")
		if _, err := fmt.Sscan(string(text), &ran, &waited); err == nil && string(name) != helperName {
			waits[thread] = waited
		}
	}
	return waits
}
