package process

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/launch/waits"
)

// Suspended returns a process of the job, or a descendant, that a signal has
// stopped, or 0. One that a debugger holds does not count.
func (j *Job) Suspended() int {
	if j == nil {
		return 0
	}
	if time.Since(j.scanned) > waits.LookEvery {
		j.mu.Lock()
		var roots []int
		for leader := range j.groups {
			roots = append(roots, leader.PID)
		}
		j.mu.Unlock()
		slices.Sort(roots)
		j.scanned, j.stopped = time.Now(), firstStopped(roots)
	}
	return j.stopped
}

// firstStopped skips what it cannot read: that process has just exited.
func firstStopped(pids []int) int {
	for i := 0; i < len(pids); i++ {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pids[i]))
		if bytes.Contains(status, []byte("\nState:\tT")) {
			return pids[i]
		}
		pids = append(pids, childrenOf(pids[i])...)
	}
	return 0
}

func childrenOf(parent int) (pids []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			pid, _ := strconv.Atoi(child)
			pids = append(pids, pid)
		}
	}
	return pids
}
