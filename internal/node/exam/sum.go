package exam

import (
	"math"
	"runtime"
	"time"

	"halyard.example/kedge/internal/node/affinity"
	"halyard.example/kedge/internal/node/sched"
)

const (
	// summedCores reaches every socket, since launchers fill them in the order of the ranks.
	summedCores = 4
	sumTries    = 5
	// sumTerms take about 0.1 ms.
	sumTerms = 100_000
)

// slowestSum times a fixed sum on a few of the processes' cores, which shows a processor that is throttled.
func slowestSum(pids []int) time.Duration {
	result := make(chan time.Duration)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with its binding
		var slowest time.Duration
		for i := 0; i < len(pids); i += (len(pids) + summedCores - 1) / summedCores {
			if cores := affinity.OfThread(pids[i]); len(cores) > 0 {
				_ = cores.Mask().Enter() // a cpuset may refuse, and the agent's own core then has to do
			}
			slowest = max(slowest, fastestSum())
		}
		result <- slowest
	}()
	return <-result
}

// fastestSum goes by the thread's own time, which leaves out any wait for the core.
func fastestSum() time.Duration {
	fastest := time.Duration(math.MaxInt64)
	for range sumTries {
		began := sched.ThreadTime()
		// Each term needs the last, so neither the caches nor a busy sibling thread matter much.
		x := uint64(began)
		for range sumTerms {
			x = x*x + 1
		}
		runtime.KeepAlive(x)
		fastest = min(fastest, sched.ThreadTime()-began)
	}
	return fastest
}
