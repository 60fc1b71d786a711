package bench

import "github.com/prometheus/procfs"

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
		// The buffers are the only shared memory. If they have shrunk since the peak, this is too high.
		b.peakOverhead = max(b.peakOverhead, status.VmHWM-status.RssShmem+status.VmPTE)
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
