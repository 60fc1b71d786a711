package tier

import "halyard.example/kedge/internal/base/sizing"

// Need describes work on the whole of the node's state.
func (p *Pool) Need() sizing.Job {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.need()
}

func (p *Pool) need() sizing.Job { return p.sched.Need(p.job.State) }

// noteSpare lets work have memory that no copy could want. A node with no ranks cannot tell how much that is.
func (p *Pool) noteSpare() {
	var spare int64
	if p.job.Diskless && p.job.State > 0 {
		spare = max(0, p.affordable()-max(p.used(), sizing.Of(p.job).Buffers))
	}
	if p.sched.Spare.Swap(spare) > 0 && spare == 0 && p.job.State > 0 {
		p.Rooms.shedAll()
	}
}
