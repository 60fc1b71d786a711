package snapshot

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// After a crowded snapshot, this many must be calm before the workers help
// again. Their own absence may be what made it calm.
const calmSnapshots = 8

// The client's helper thread waits for its own rank, which shows nothing.
const helperName = "kedge-helper\n"

// cores learns whether the agent's work comes out of a rank's time. Counting
// cores cannot tell: that depends on bindings, threads and other jobs. So it
// measures how long the rank waits for a core while a checkpoint is saved.
type cores struct {
	calm atomic.Int64 // positive if a core is spare
}

// hasSpareCore says whether the agent can work on a snapshot at no cost to the rank.
func (s *session) hasSpareCore(bytes int64) bool {
	var own, ranks, shared unix.CPUSet
	if unix.SchedGetaffinity(0, &own) == nil && unix.SchedGetaffinity(s.pid, &ranks) == nil {
		for i := range shared {
			shared[i] = own[i] & ranks[i]
		}
		if shared.Count() == 0 {
			return true
		}
	}
	// With a rank for each core there is nothing to measure, and too many threads to measure it on.
	return int(s.sessions.Load()) < own.Count() && s.cores.observe(s.pid, bytes)
}

// observe returns what earlier snapshots showed, or false at first, and
// measures this one.
func (c *cores) observe(pid int, bytes int64) (spare bool) {
	spare = c.calm.Load() > 0
	if bytes < ChunkBytes {
		return spare // too little work to show
	}
	go func() {
		time.Sleep(shortestPoll) // the rank's call is about to return
		start, before := time.Now(), timeRunnable(pid)
		// About five copies of the shard, which is less than it takes to save.
		time.Sleep(max(time.Duration(bytes/2), 20*time.Millisecond))
		for thread, waited := range timeRunnable(pid) {
			if waited-before[thread] > time.Since(start)/10 {
				c.calm.Store(1 - calmSnapshots)
				return
			}
		}
		c.calm.Add(1)
	}()
	return spare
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
