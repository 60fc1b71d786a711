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
}

// Gather returns how long so many keepers need for their copies. Each has its share of the job's copies already.
func (e Ending) Gather(keepers int) time.Duration {
	lacked := float64(e.Bytes) * float64(e.Copies) * (1 - float64(keepers)/float64(e.Nodes))
	return time.Duration(max(0, lacked) / float64(keepers) / e.Rate * float64(time.Second))
}

// NodeSeconds returns what the end costs with so many keepers. The drain goes on while they gather.
func (e Ending) NodeSeconds(keepers int) float64 {
	return float64(keepers)*e.Drain.Seconds() + float64(e.Nodes-keepers)*min(e.Gather(keepers), e.Drain).Seconds()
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
