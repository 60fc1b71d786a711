package placement

import (
	"math"
	"time"
)

// Ending is the end of an allocation, from when its model has stopped.
type Ending struct {
	Nodes  int
	Bytes  int64 // one copy of what the store lacks
	Copies int
	Rate   float64 // the bytes a second that one keeper takes in
	Drain  time.Duration

	// Apart says that the keepers are a job of their own, so they come on top of Nodes, and have no copy yet.
	Apart   bool
	Standby time.Duration // for which those are held before the model stops
}

// Gather returns how long so many keepers need for their copies. Each that is one of Nodes has its share already.
func (e Ending) Gather(keepers int) time.Duration {
	lacked := float64(e.Bytes) * float64(e.Copies) * float64(e.leaving(keepers)) / float64(e.Nodes)
	return time.Duration(max(0, lacked) / float64(keepers) / e.Rate * float64(time.Second))
}

// NodeSeconds returns what the end costs with so many keepers. The drain goes on while they gather.
func (e Ending) NodeSeconds(keepers int) float64 {
	return float64(keepers)*(e.Standby+e.Drain).Seconds() + float64(e.leaving(keepers))*min(e.Gather(keepers), e.Drain).Seconds()
}

func (e Ending) leaving(keepers int) int {
	if e.Apart {
		return e.Nodes
	}
	return e.Nodes - keepers
}

// WorthWaiting returns how long drained keepers can wait for the next allocation, before they have cost what they save it.
// That is a read of the store, which takes about as long as a drain, less the part that the model's start would hide.
func (e Ending) WorthWaiting(keepers int, startUp time.Duration) time.Duration {
	return max(0, e.Drain-startUp) * time.Duration(e.Nodes) / time.Duration(max(1, keepers))
}

// Best returns the number of keepers that costs the least. That is all of the nodes if no fewer would gain.
func (e Ending) Best() int {
	best, least := e.Nodes, math.Inf(1)
	for keepers := e.Nodes; keepers >= max(1, e.Copies); keepers-- {
		if cost := e.NodeSeconds(keepers); cost < least {
			best, least = keepers, cost
		}
	}
	return best
}
