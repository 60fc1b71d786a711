package campaign

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// Harm is what a fault does. Unless it says otherwise, a lost node stays away for the rest of its allocation.
type Harm string

const (
	Killed     Harm = "killed node"   // its processes die, and their connections are reset
	Silent     Harm = "silent node"   // it loses power, so nothing more is heard of it
	Rack       Harm = "rack"          // all of its nodes fall silent
	KilledRack Harm = "killed rack"   // all of its nodes are killed
	Crashing   Harm = "crashing node" // any rank on it dies in its next step, and all else works
	Slow       Harm = "slow node"     // a step takes slowFactor times as long on it, for a stray process
	Row        Harm = "row of racks"  // they fall silent, and come back with their disks after Site.Outage
	TooMany    Harm = "too many"      // one more node than there are spares falls silent, rack by rack
	Launcher   Harm = "launcher"      // the node of the job's script falls silent, so the scheduler ends the allocation
	Warning    Harm = "warning"       // the scheduler tells the job to stop, as before a preemption
)

const slowFactor = 1.5

// Moment is what a fault waits for, once it is due.
type Moment string

const (
	AtOnce    Moment = ""
	MidSave   Moment = "in mid-save"       // or two intervals, so that a system with rare saves gets the same schedule
	MidDrain  Moment = "in mid-drain"      // likewise
	LastDrain Moment = "in the last drain" // a fifth of the way through
	AfterSave Moment = "after two saves"   // of one launch, however long they take
)

// Fault is one entry of a schedule.
type Fault struct {
	Harm Harm   `json:"harm"`
	When Moment `json:"when,omitempty"`

	due  time.Duration // of its round's time
	pick int           // chooses the victim
}

func (f Fault) String() string { return strings.TrimSpace(string(f.Harm) + " " + string(f.When)) }

// Schedule is the faults of a campaign, and the kind of job that meets them.
type Schedule struct {
	// A round is one allocation's worth of faults. If the job leaves the allocation within the Window, and has
	// not met them all, it gets another for the rest of the round.
	Rounds [][]Fault
	// Window is the part of an allocation over which a round's faults are spread.
	Window [2]float64
	// SpareNodes are held as well as a rack's worth.
	SpareNodes          int
	Diskless, OpenWater bool
	// Unwatched has no person look for a job that is stuck or slow.
	Unwatched bool
}

var (
	killed, silent, rack = Fault{Harm: Killed}, Fault{Harm: Silent}, Fault{Harm: Rack}

	killedMidSave, silentMidSave    = Fault{Harm: Killed, When: MidSave}, Fault{Harm: Silent, When: MidSave}
	killedMidDrain, silentLastDrain = Fault{Harm: Killed, When: MidDrain}, Fault{Harm: Silent, When: LastDrain}

	computing = [2]float64{0.14, 0.66}
)

// Schedules are by name. Figures can be compared only while these stay as they are, so add one rather than change one.
var Schedules = map[string]Schedule{
	"ordinary": {Window: computing, SpareNodes: 1, Rounds: [][]Fault{
		{killed, silentMidSave, silentLastDrain},
		{rack, killedMidDrain},
		{silent, killedMidSave},
	}},
	"hard": {Window: computing, SpareNodes: 1, Rounds: [][]Fault{
		{{Harm: Slow}, killed, silentMidSave, silentLastDrain},
		{{Harm: Row}, {Harm: Crashing}, rack, killedMidDrain},
		{silent, {Harm: Launcher}, {Harm: TooMany}, killedMidSave},
	}},
	"diskless": {Window: computing, SpareNodes: 5, Diskless: true, OpenWater: true, Rounds: [][]Fault{
		{killed, silentMidSave, killedMidDrain, silent, killedMidSave, silent, silentLastDrain},
		{killed, silent, rack, killedMidDrain, silentMidSave, killed},
		{silent, killedMidSave, killed, silentMidSave, killedMidDrain, silent},
	}},
	// This one is for the times of recoveries. Each fault comes once the job computes again, and the job is then told to stop.
	"drill": {Window: [2]float64{0.05, 0.5}, SpareNodes: 21, Unwatched: true, Rounds: [][]Fault{{
		killed, silent, killedMidSave, {Harm: KilledRack}, silent, silentMidSave, killed, rack,
		killedMidSave, killed, silent, silentMidSave, killed, silent, killedMidSave, {Harm: Warning, When: AfterSave},
	}}},
	// Nothing in this one depends on the clock, so it suits a test on a busy machine.
	"smoke": {Unwatched: true, Rounds: [][]Fault{
		{{Harm: Silent, When: AfterSave}, {Harm: Warning, When: AfterSave}},
	}},
}

// draw fixes the order of the rounds, and each fault's time and victim. Each fault is due in the middle half of its own
// share of the window.
func (s Schedule) draw(seed uint64, allocation time.Duration) [][]Fault {
	random := rand.New(rand.NewPCG(seed, 0))
	var rounds [][]Fault
	for _, index := range random.Perm(len(s.Rounds)) {
		round := slices.Clone(s.Rounds[index])
		share := (s.Window[1] - s.Window[0]) / float64(max(1, timed(round)))
		for i := range round {
			round[i].pick = random.IntN(1 << 30)
			if round[i].When != LastDrain {
				round[i].due = times(s.Window[0]+share*(float64(i)+0.25+random.Float64()/2), allocation)
			}
		}
		rounds = append(rounds, round)
	}
	return rounds
}

// timed counts the faults that come while the job computes. They are the first of their round.
func timed(round []Fault) int {
	return len(slices.DeleteFunc(slices.Clone(round), func(f Fault) bool { return f.When == LastDrain }))
}

// betweenFaults is the mean time between faults, by which the other systems choose their interval.
func (s Schedule) betweenFaults(allocation time.Duration) time.Duration {
	return times(float64(len(s.Rounds))/float64(timed(slices.Concat(s.Rounds...))), allocation)
}

func (s Schedule) has(harm Harm) bool {
	return slices.ContainsFunc(slices.Concat(s.Rounds...), func(f Fault) bool { return f.Harm == harm })
}
