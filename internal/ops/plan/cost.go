package plan

import (
	"math"
	"time"

	"halyard.example/kedge/internal/format/bundle"
)

// Node is what `kedge doctor` measures of one node's processors. Rates are bytes of state a second, on all cores together.
type Node struct {
	Cores              int
	SaveRate, PackRate int64
	Barrier            time.Duration // between the job's barriers
}

// How much of a copy, and of a drain, one core takes in one go.
const (
	copyPiece  = bundle.ChunkBytes
	drainPiece = 256 << 10
	// longestPiece is when the agent moves a slow piece on to the next core.
	longestPiece = 2 * time.Millisecond
)

// slowdown is the seconds that a checkpoint and its share of the drain add to the steps.
func (c Config) slowdown() float64 {
	if c.Node == nil {
		return c.Slowdown.Seconds()
	}
	state := float64(c.State)
	drained := state * min(1, c.Interval.Seconds()/c.drainTime())
	copied := state * float64(c.Copies-1)
	return c.paced(2*copied, copyPiece, copied/float64(c.NetworkRate)) +
		drained/float64(c.Node.PackRate) + // in one burst on all nodes
		c.paced(drained/c.Compression, drainPiece, c.Interval.Seconds())
}

// paced is the seconds lost while each node sends or receives so many bytes, over a span that a link sets.
// A node deals the pieces out to its cores, and each step waits for the node that got the most.
func (c Config) paced(bytes, pieceBytes, span float64) float64 {
	cores := float64(c.Node.Cores)
	byteTime := cores / float64(c.Node.SaveRate) / 2 // the rate is of both ends
	pieceBytes = min(pieceBytes, bytes, longestPiece.Seconds()/byteTime)
	steps := max(1, span/c.Node.Barrier.Seconds())
	return steps * pieceBytes * byteTime * mostRounds(bytes/pieceBytes/steps, cores, float64(c.Nodes))
}

// mostRounds is the expected greatest number of pieces on one core, if each node gets a Poisson number with that mean.
func mostRounds(mean, cores, nodes float64) (rounds float64) {
	spread := 10 * (1 + math.Sqrt(mean)) // no node falls outside it
	least := max(0, math.Floor((mean-spread)/cores))
	rounds, atMost := least, 0.0
	for pieces := least * cores; pieces <= mean+spread; pieces++ {
		logFactorial, _ := math.Lgamma(pieces + 1)
		atMost += math.Exp(pieces*math.Log(mean) - mean - logFactorial)
		if math.Mod(pieces, cores) == 0 {
			rounds += 1 - math.Pow(min(1, atMost), nodes)
		}
	}
	return rounds
}
