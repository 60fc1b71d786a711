package plan

import (
	"cmp"
	"math"
	"time"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/node/sched"
	"halyard.example/kedge/internal/node/transfer"
)

// Node is what `kedge doctor` measures of one node's processors. Each rate is the bytes a second
// that all cores together would get through, if they did nothing but that work.
type Node struct {
	Cores         int
	PackRate      int64 // hashing and compressing state, and checking the result
	SaveRate      int64 // both ends of a copy
	InterruptRate int64 // the part of that which the kernel does as packets come; 0 for none
	DiskWorkRate  int64 // handing bytes to the disk
	StoreWorkRate int64 // verifying bytes, and handing them to the store

	CoreRate int64 // what one core alone sends and receives at once, each way

	Loan        time.Duration // the longest that ranks lend their cores to a burst
	Barrier     time.Duration // between the job's barriers
	IdlePercent float64       // of one node's time, for an agent that has nothing to do
	Slowest     float64       // the slowest node's time for a save, over this one's; 0 for the fitted value
}

// These are the agent's own: see packages save, transfer, tier and tasks.
const (
	chunkBytes  = bundle.ChunkBytes
	recordBytes = mtls.RecordBytes
	packetBytes = 64 << 10                               // what the kernel takes in at once
	socketBytes = sched.MarchStreams * sched.StreamBytes // the most that a core sends in one beat
	drainBeat   = 1.0
	// State that compresses less than this is sent raw.
	leastCompression = 1.25
)

// Cost is the seconds that one checkpoint takes from the job, by what takes them.
type Cost struct {
	Pause float64 `json:"pause"`
	Pack  float64 `json:"compressing"`
	Copy  float64 `json:"copying"`
	Disk  float64 `json:"disk"`
	Drain float64 `json:"drain"`    // until the next checkpoint
	Idle  float64 `json:"idle"`     // likewise
	Given float64 `json:"slowdown"` // as given, in place of the five before
}

func (k Cost) total() float64 { return k.Pause + k.Pack + k.Copy + k.Disk + k.Drain + k.Idle + k.Given }

// packs reports whether the copies on the nodes are compressed.
func (c Config) packs() bool { return c.Node != nil && c.Compression >= leastCompression }

// copyBytes is the size of one copy of a node's state, on a link, on a disk or in memory.
func (c Config) copyBytes() float64 {
	if c.packs() {
		return float64(c.State) / c.Compression
	}
	return float64(c.State)
}

// cost follows the agent's work. All nodes do it at the same moments, and a step waits for the busiest core of all.
func (c Config) cost() Cost {
	k, n := Cost{Pause: c.Pause.Seconds()}, c.Node
	if n == nil {
		k.Given = c.Slowdown.Seconds()
		return k
	}
	if k.Pack = c.slowest() * n.burst(float64(c.State)/float64(n.PackRate)); c.hasCore() {
		return k
	}
	k.Idle = n.IdlePercent / 100 * c.Interval.Seconds()
	saveBeat, least := c.march()
	span := max(least, c.moveTime(c.copyBytes()))
	k.Copy = c.copyCost(c.copyBytes()*float64(c.Copies-1), span, saveBeat)
	if !c.Diskless {
		k.Disk = n.onBeats(c.copyBytes()*float64(c.Copies)/chunkBytes, chunkBytes/float64(n.DiskWorkRate), span/saveBeat)
	}
	k.Drain = c.drainCost() * min(1, c.Interval.Seconds()/max(c.drainTime(), c.drainPeriod()))
	if k.Idle *= c.growth(); least == 0 { // a march's beats are no longer for a slow node
		k.Copy, k.Disk = c.slowest()*k.Copy, c.slowest()*k.Disk
	}
	return k
}

// march returns the seconds between the beats of a save on full nodes, and the least that its copies take at that pace, if they march.
func (c Config) march() (beat, least float64) {
	if c.hasCore() || sched.MarchLasts(c.Interval) == 0 {
		return transfer.LongestBeat.Seconds(), 0
	}
	beats := sched.MarchBeats(c.State, int64(c.copyBytes()), sched.MarchStreams*c.Node.Cores)
	beat = sched.MarchBeat(c.Interval, beats).Seconds()
	return beat, beat * float64(beats)
}

// drainCost is the seconds that one whole drain takes from the job.
func (c Config) drainCost() float64 {
	n := c.Node
	if n == nil || c.hasCore() {
		return 0
	}
	chunk := chunkBytes * c.copyBytes() / float64(c.State) // as the drain reads it
	eachChunk := chunkBytes / c.Compression / float64(n.StoreWorkRate)
	if !c.Diskless {
		eachChunk += chunk / float64(n.DiskWorkRate)
	}
	return c.growth() * n.onBeats(float64(c.State)/chunkBytes, eachChunk, c.drainTime()/drainBeat)
}

// drainPeriod is the most seconds from when a drained checkpoint was taken until the next drain, or 0 if that does not rest.
func (c Config) drainPeriod() float64 {
	if c.mode() != sizing.EveryCall {
		return 0
	}
	return retention.Rule{Terms: c.KeepTerms}.Within(timing.DrainPeriod(duration(c.drainCost()), duration(c.drainTime()), c.DurableWithin)).Seconds()
}

// A job waits for its worst node. Delays have a long tail, so the worst of n grows as a power of n. The powers are fitted
// to virtual machines (journal/a-march.md), and no growth is claimed beyond the most that were run.
const (
	beatPower = 0.55 // a beat's work is short, and one hold-up stretches it many times
	savePower = 0.2  // a save's is long enough for hold-ups to even out
	mostNodes = 96
)

func (c Config) worst(power float64) float64 {
	return math.Pow(float64(min(max(c.Nodes, 1), mostNodes)), power)
}

// growth is how many times more a beat of the drain, or of an idle agent, costs the job than it costs the median node.
func (c Config) growth() float64 { return c.worst(beatPower) }

// slowest is how many times longer the slowest node takes over a save than the median one.
func (c Config) slowest() float64 {
	if c.Node == nil {
		return 1
	}
	return cmp.Or(c.Node.Slowest, c.worst(savePower))
}

// burst is the seconds lost to work that takes every core so long. Once the loan is over, the kernel gives the agent
// and a spinning rank turns, so the rest lasts twice as long. Cores are not in step, so in each step some rank waits out whole turns.
func (n *Node) burst(work float64) float64 {
	const turn = 0.004 // a tick of the usual kernels
	step := n.Barrier.Seconds()
	wait := math.Ceil(step/turn) * turn
	lent := min(work, n.Loan.Seconds())
	return lent + 2*(work-lent)*wait/(step+wait)
}

// onBeats is the seconds lost to pieces of work that are dealt out evenly to the beats, and to the cores.
// each is what a piece would take if all cores could share it.
func (n *Node) onBeats(pieces, each, beats float64) float64 {
	cores := float64(n.Cores)
	beats = max(1, min(beats, pieces))
	return beats * math.Ceil(pieces/beats/cores) * each * cores
}

// copyCost is the seconds lost while each node sends and receives so many bytes. Each core has streams in each direction, and the
// link shares itself out among them by chance, up to what a socket holds. The kernel's part keeps no beat, so every step pays for it.
func (c Config) copyCost(bytes, span, saveBeat float64) float64 {
	n := c.Node
	cores, all := float64(n.Cores), float64(n.Cores*c.Nodes)
	var interrupts float64 // a core's seconds for a byte
	if n.InterruptRate > 0 {
		interrupts = cores / float64(n.InterruptRate)
	}
	work := max(0, cores/float64(n.SaveRate)-interrupts) / 2 // for each end
	beats := max(1, span/max(saveBeat, n.Barrier.Seconds()))
	mean := 2 * bytes / cores / beats
	busiest := min(recordBytes*greatest(mean/recordBytes, all), max(mean, 2*socketBytes*max(1, n.Barrier.Seconds()/saveBeat)), 2*bytes)
	steps := max(1, span/n.Barrier.Seconds())
	return beats*busiest*work + steps*greatest(bytes/cores/steps/packetBytes, all)*packetBytes*interrupts
}

// greatest is the expected greatest of count numbers, each from a Poisson distribution with that mean.
func greatest(mean, count float64) float64 {
	spread := 10 * (1 + math.Sqrt(mean)) // no number falls outside it
	least := max(0, math.Floor(mean-spread))
	expected, atMost := least, 0.0
	for number := least; number <= mean+spread; number++ {
		logFactorial, _ := math.Lgamma(number + 1)
		atMost += math.Exp(number*math.Log(mean) - mean - logFactorial)
		expected += 1 - math.Pow(min(1, atMost), count)
	}
	return expected
}
