package plan

import (
	"math"
	"math/rand/v2"
	"slices"
)

// BestSpares stands for the number that loses the fewest node-hours.
const BestSpares = -1

// pool has the times at which an allocation's lost nodes return, in order.
type pool []float64

// take loses nodes. It returns how long the job waits for them to return, and whether it then has enough.
func (p *pool) take(c Config, now float64, count int) (wait float64, enough bool) {
	returned, _ := slices.BinarySearch(*p, now)
	*p = append((*p)[returned:], slices.Repeat([]float64{now + c.Repair.Seconds()}, count)...)
	if short := len(*p) - c.Spares; short > 0 {
		wait = (*p)[short-1] - now
	}
	return min(wait, c.NodeWait.Seconds()), wait <= c.NodeWait.Seconds()
}

// bestSpares weighs each spare against the allocations that the job would give up without it.
func (c Config) bestSpares() (best int) {
	most := 0.0
	for c.Spares = 0; c.Spares <= c.Nodes; c.Spares += 1 + c.Spares/32 {
		busy := float64(c.Nodes) / float64(c.Nodes+c.Spares)
		if busy <= most { // no more spares can pay
			break
		} else if used := busy * c.shareComputing(); used > most {
			best, most = c.Spares, used
		}
	}
	return best
}

// shareComputing is the share of its time that a job neither waits for nodes nor changes allocation. The whole simulation
// would be too slow for a search, and too noisy, so this one leaves checkpoints out, and draws the same failures each time.
func (c Config) shareComputing() float64 {
	const failures = 20_000
	if c.failureRate() == 0 {
		return 1
	}
	forced, limit := c.Overhead.Seconds()+c.durableAfter()+c.resumeTime(c.drainTime()), math.Inf(1)
	planned, arriving := forced, c.resumeTime(c.drainTime())
	if c.skipsStore() {
		planned, arriving = c.resumeTime(c.fetchTime()), c.resumeTime(c.fetchTime())
	}
	if c.hasKeepers() {
		planned += c.ending().NodeSeconds(c.keepers())/float64(c.Nodes) - c.durableAfter()
	}
	if c.Allocation > 0 {
		limit = c.stopAfter() - arriving
	}
	var lost pool
	var computing, standing, age float64 // the last is of the allocation
	random := rand.New(rand.NewPCG(c.Seed, 0))
	for range failures {
		gap := c.drawGap(random)
		if computing, age = computing+gap, age+gap; age > limit {
			standing, age, lost = standing+math.Floor(age/limit)*planned, math.Mod(age, limit), nil
		}
		_, count := c.drawVictims(random)
		wait, enough := lost.take(c, age, min(count, c.Spares+1))
		if standing += wait; !enough {
			standing, age, lost = standing+forced, 0, nil
		}
	}
	return computing / (computing + standing)
}
