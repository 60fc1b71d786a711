// Package exam looks at a node's ranks from outside, for signs that the node holds them up.
// It measures nothing that depends on how much work a rank has.
package exam

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

const (
	// length is that of an exam. It spans several periods of a cgroup's quota.
	length = time.Second
	// glances is how often an exam looks for stopped ranks, of which the kernel keeps no account.
	glances = 25
	// A rank is idle if it runs for less than idleShare of an exam, and wakes too seldom to be polling for its peers.
	idleShare, idleTurns = 0.02, 50
)

// Examiner holds at most one thread on a file system that does not answer.
type Examiner struct{ asking atomic.Bool }

// Examine watches processes for a second. Those that end meanwhile do not count.
func (e *Examiner) Examine(ctx context.Context, pids []int) *pb.Exam {
	result := &pb.Exam{}
	if len(pids) == 0 {
		return result
	}
	e.askFileSystem(pids[0])
	result.SumNs = slowestSum(pids).Nanoseconds()
	began, before, stops := time.Now(), make([]threads, len(pids)), make([]int, len(pids))
	for i, pid := range pids {
		before[i] = threadsOf(pid)
	}
	for range glances {
		rpc.Sleep(ctx, length/glances/2+rand.N(length/glances)) // a fixed period could fall in step with the stops
		for i, pid := range pids {
			if stateOf(fmt.Sprint("/proc/", pid)) == stopped {
				stops[i]++
			}
		}
	}
	for i, pid := range pids {
		after := threadsOf(pid)
		if len(after) == 0 {
			continue
		}
		used, stuck := after.since(before[i])
		span := time.Since(began).Seconds()
		result.Ranks++
		if stuck {
			result.Stuck++
		}
		if stops[i] == glances {
			result.Stopped++
		}
		if used.ran.Seconds() < idleShare*span && used.turns < idleTurns {
			result.Idle++
		}
		result.Denied = max(result.Denied, float32(used.waited.Seconds()/span))
		result.Paused = max(result.Paused, float32(stops[i])/glances)
	}
	result.FilesStalled = e.asking.Load()
	return result
}

// askFileSystem asks for the free space where a process works, since that goes to a network file system's servers.
func (e *Examiner) askFileSystem(pid int) {
	if e.asking.Swap(true) {
		return
	}
	go func() {
		defer e.asking.Store(false)
		_ = unix.Statfs(fmt.Sprintf("/proc/%d/cwd", pid), &unix.Statfs_t{}) // an error is an answer too
	}()
}
