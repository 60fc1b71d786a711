package sched

import (
	"sync"

	"halyard.example/kedge/internal/node/affinity"
)

// pauses knows which cores have a rank that is copying its state. A rank whose shard is small
// then only waits for the others, so a burst can have its core at no cost.
type pauses struct {
	all   Gate
	cores sync.Map // of *Gate
}

func (p *pauses) on(core int) *Gate {
	gate, known := p.cores.Load(core)
	if !known {
		gate, _ = p.cores.LoadOrStore(core, new(Gate))
	}
	return gate.(*Gate)
}

// hold is Gate.Hold.
func (p *pauses) hold(cores affinity.Cores) (end func()) {
	ends := []func(){p.all.Hold()}
	for _, core := range cores {
		ends = append(ends, p.on(core).Hold())
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}
