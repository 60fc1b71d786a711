package snapshot

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// cores learns whether the agent's work comes out of a rank's time. Counting
// cores cannot tell: that depends on bindings, threads and other jobs. So it
// measures how long the rank waits for a core while a checkpoint is saved.
type cores struct{ spare atomic.Bool }

// observe returns what the previous snapshot showed, or false at first, and
// measures this one.
func (c *cores) observe(pid int, bytes int64) (spare bool) {
	spare = c.spare.Load()
	// About five copies of the shard, which is less than it takes to save.
	window := max(time.Duration(bytes/2), 20*time.Millisecond)
	start, before := time.Now(), timeRunnable(pid)
	time.AfterFunc(window, func() { c.spare.Store(timeRunnable(pid)-before < time.Since(start)/5) })
	return spare
}

// timeRunnable returns how long a process's first thread has waited for a core
// in all, or 0 if the kernel does not say.
func timeRunnable(pid int) (waited time.Duration) {
	var ran time.Duration
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", pid))
	_, _ = fmt.Sscan(string(text), &ran, &waited)
	return waited
}
