package bench

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"halyard.example/kedge/internal/control/rpc"
)

// agents returns those that are running.
func (b *bench) agents() (agents []procfs.Proc) {
	for _, node := range b.cluster.Nodes() {
		if agent, err := procfs.NewProc(b.cluster.Pid(node.Index)); err == nil {
			agents = append(agents, agent)
		}
	}
	return agents
}

// noteMemory must be called before agents are stopped, and their peaks with them.
func (b *bench) noteMemory() {
	for _, agent := range b.agents() {
		status, _ := agent.NewStatus()
		b.peakMemory = max(b.peakMemory, status.VmHWM)
	}
}

// overheadEvery is short next to a save, during which the peak comes.
const overheadEvery = 50 * time.Millisecond

// watchOverhead samples the agents' memory besides their buffers, which are their only
// shared memory. The kernel keeps a peak only of the sum, and buffers can shrink.
func (b *bench) watchOverhead(ctx context.Context) (stop func()) {
	agents := b.agents()
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for awake := true; awake; awake = rpc.Sleep(ctx, overheadEvery) {
			for _, agent := range agents {
				status, _ := agent.NewStatus()
				b.peakOverhead = max(b.peakOverhead, status.RssAnon+status.RssFile+status.VmPTE)
			}
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

// agentSeconds returns the processor time that the mean agent has used. Other
// work on the machine changes it far less than it changes a step's length.
func (b *bench) agentSeconds() (mean float64) {
	agents := b.agents()
	for _, agent := range agents {
		stat, _ := agent.Stat()
		mean += stat.CPUTime() / float64(len(agents))
	}
	return mean
}
