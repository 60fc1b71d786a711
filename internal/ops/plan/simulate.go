package plan

import (
	"context"
	"math"
	"math/rand/v2"
	"strconv"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

// After enoughFailures, the share of time lost so far is that of the whole run.
const enoughFailures = 10_000

var never = math.Inf(1)

// layout says which nodes hold each node's bundle, the owner first.
type layout struct {
	holders [][]int
	held    [][]int // the inverse
}

func newLayout(c Config) layout {
	nodes := make([]placement.Node, c.Nodes)
	for i := range nodes {
		nodes[i] = placement.Node{Name: strconv.Itoa(i), Domain: strconv.Itoa(i / c.RackSize), Bytes: c.State, Diskless: c.Diskless}
	}
	c.putInRows(nodes)
	partners := placement.Partners(nodes, c.Copies)
	l := layout{make([][]int, c.Nodes), make([][]int, c.Nodes)}
	for i, n := range nodes {
		names := partners[n.Name]
		for _, name := range append([]string{n.Name}, names[:min(len(names), c.Copies-1)]...) {
			holder, _ := strconv.Atoi(name)
			l.holders[i], l.held[holder] = append(l.holders[i], holder), append(l.held[holder], i)
		}
	}
	return l
}

// checkpoint is what the simulation knows of one beyond the catalog.
type checkpoint struct {
	work, taken float64
	emptied     map[int]bool // nodes that have lost their copies of it, and are not yet repaired
	missing     map[int]bool // bundles with no copy on any node
	freed       bool         // none of it is on the nodes any more
	staged      bool         // it was read from the store, so each node has its own bundle in memory
}

// absent counts the bundles that only the store can have.
func (r *run) absent(k *checkpoint) int {
	if k.freed && !k.staged {
		return r.Nodes
	}
	return len(k.missing)
}

// tally is what one run adds up. Times are in seconds.
type tally struct {
	real, pause, redone, resume, allocation      float64
	saved, skipped, durable, failures, fallbacks float64
	allocations, queued, starved, outages        float64 // queued counts the allocations that the job waited for
	drains                                       float64 // the part of pause that they took
	lagArea, lagMax, overlap                     float64
	keeperSeconds                                float64 // of all keepers, while the job's other nodes are not held or beside them
	unheld                                       float64 // in which only keepers are held, and the next allocation could not start
	localMax, storeMax                           int
}

// run is one simulated run. Each event's field holds when it comes next.
type run struct {
	Config
	layout
	tally
	random *rand.Rand
	cat    catalog.Catalog
	limits catalog.Limits
	known  map[uint64]*checkpoint

	eachCosts         float64 // of the checkpoints, without the drain
	stopsAfter        float64 // as stopAfter
	gathering         float64 // as gatherTime
	drainShare        float64 // of the job's time, that a drain takes while it lasts
	drainDebt         float64 // which the calls pay off
	began, restsUntil float64 // the allocation; the drain
	now, work         float64
	blocked           float64  // the job does not work until then
	blame             *float64 // for that
	sinceCall         float64  // the work done at the last call
	attempt           *checkpoint
	safe              *checkpoint // the last one saved or restored
	durableTime       float64     // when the newest durable checkpoint was taken

	spares pool

	savedAt, drainedAt, repairedAt, failsAt, stopAt float64
}

func simulate(ctx context.Context, c Config, l layout, seed uint64) (tally, error) {
	r := &run{
		Config: c, layout: l, random: rand.New(rand.NewPCG(c.Seed, seed)), known: map[uint64]*checkpoint{},
		cat: catalog.New(&pb.Ledger{Epoch: 1}, nil), savedAt: never, drainedAt: never, repairedAt: never, safe: &checkpoint{},
		eachCosts: c.cost().total() - c.cost().Drain, drainShare: c.drainCost() / c.drainTime(),
	}
	if r.stopsAfter = c.stopAfter(); c.hasKeepers() {
		r.Keepers, r.gathering = c.keepers(), c.gatherTime()
	}
	r.cat.Apply(&pb.Entry{Op: &pb.Entry_Activate{}})
	r.limits = catalog.Limits{Saved: c.Keep, Durable: retention.Rule{Last: c.KeepDurable, Terms: c.KeepTerms}}
	r.cat.Apply(catalog.Keeping(c.Keep, r.limits.Durable))
	r.cat.Apply(&pb.Entry{Op: &pb.Entry_Begin_{Begin: &pb.Entry_Begin{Run: &pb.Run{}}}})
	r.failsAt, r.queued = c.drawGap(r.random), 1
	r.allocate(0)
	for total := c.Work.Seconds(); ; {
		start := max(r.now, r.blocked)
		doneAt, callAt := start+total-r.work, start+r.sinceCall+c.Interval.Seconds()-r.work
		next := min(doneAt, callAt, r.savedAt, r.drainedAt, r.wakesAt(), r.repairedAt, r.failsAt, max(r.stopAt, start))
		r.advance(next)
		switch next {
		case doneAt:
			r.real = r.now
			return r.tally, nil
		case r.savedAt:
			r.save()
		case r.drainedAt:
			r.finishDrain()
		case r.restsUntil:
			r.restsUntil = 0
			r.tend()
		case r.repairedAt:
			r.repair()
		case r.failsAt:
			r.failsAt = r.now + c.drawGap(r.random)
			r.fail(c.drawVictims(r.random))
		case callAt:
			r.call()
		default:
			r.changeAllocation()
		}
		if r.now > 20*total || r.failures > enoughFailures && r.now > 20*r.work {
			return r.tally, errcode.New(errcode.Invalid, "the job would lose over 95%% of its time; failures come faster than it can save and resume")
		} else if err := ctx.Err(); err != nil {
			return r.tally, err
		}
	}
}

func (r *run) advance(to float64) {
	idle := max(0, min(to, r.blocked)-r.now)
	if idle > 0 {
		*r.blame += idle
	}
	r.work += to - r.now - idle
	r.lagArea += (to - r.now) * ((to+r.now)/2 - r.durableTime)
	r.now, r.lagMax = to, max(r.lagMax, to-r.durableTime)
}

func (r *run) block(seconds float64, blame *float64) { r.blocked, r.blame = r.now+seconds, blame }

func (r *run) call() {
	if r.sinceCall = r.work; r.attempt != nil || r.mode() == sizing.BetweenDrains && r.cat.Find(r.cat.Drain.Id).SingleCopy() {
		r.skipped++
		return
	}
	r.attempt, r.savedAt = &checkpoint{work: r.work, taken: r.now}, r.now+r.saveTime()
	paid := min(r.drainDebt, r.drainShare*r.Interval.Seconds())
	r.block(r.eachCosts+paid, &r.pause)
	r.drains, r.drainDebt = r.drains+paid, r.drainDebt-paid
}

func (r *run) save() {
	record := &pb.Record{Parent: r.cat.Run.Restored, Run: r.cat.Run.Number, ClockMs: int64(1000 * r.attempt.taken)}
	if r.Step > 0 {
		record.Step = int64(math.Round(r.attempt.work / r.Step.Seconds()))
	}
	r.cat.Apply(&pb.Entry{Op: &pb.Entry_Commit_{Commit: &pb.Entry_Commit{Record: record, Branches: r.cat.Run.Branches}}})
	r.cat.Apply(&pb.Entry{Op: &pb.Entry_Save{Save: r.cat.LastId}})
	r.safe = r.attempt
	r.known[r.cat.LastId], r.attempt, r.savedAt = r.attempt, nil, never
	r.saved++
	r.tend()
}

func (r *run) whole(k *pb.Checkpoint) bool { return k.Durable() || r.absent(r.known[k.Record.Id]) == 0 }

// tend collects, and starts a drain if the store is idle, as the leader does.
func (r *run) tend() {
	local, stored := 0, len(r.cat.DirsInUse())
	for _, k := range r.cat.Checkpoints {
		if !r.known[k.Record.Id].freed {
			local++
		}
	}
	r.localMax, r.storeMax = max(r.localMax, local), max(r.storeMax, stored)
	if k := r.cat.Find(r.cat.Drain.Id); k == nil || !r.cat.Drainable(k) || !r.whole(k) {
		r.startDrain(r.nextDrain())
	}
	kept := r.cat.Policy().Retained(r.limits, r.whole)
	if r.Diskless {
		if thinning := r.cat.Policy().Thinning(kept); thinning != nil {
			r.cat.Apply(thinning)
		}
	}
	for _, id := range kept.Collect {
		r.cat.Apply(&pb.Entry{Op: &pb.Entry_Collect{Collect: id}})
		delete(r.known, id)
	}
	for id, local := range kept.Local {
		if !local || r.mode() == sizing.ThroughStore && r.cat.Find(id).Durable() {
			r.known[id].freed, r.known[id].staged = true, false
		}
	}
	for r.cat.Pending != nil {
		r.cat.Apply(&pb.Entry{Op: &pb.Entry_Stored{}})
	}
	r.cat.Apply(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Swept_{Swept: &pb.Upkeep_Swept{Dirs: r.cat.Stored.Tombstones}}}))
}

// nextDrain is nil while the drain rests.
func (r *run) nextDrain() *pb.Checkpoint {
	if r.now < r.restsUntil && len(r.cat.Policy().Owed(r.whole)) == 0 {
		return nil
	}
	return r.cat.Policy().NextDrain(r.whole)
}

func (r *run) wakesAt() float64 {
	if r.restsUntil <= r.now {
		return never
	}
	return r.restsUntil
}

func (r *run) startDrain(k *pb.Checkpoint) {
	r.cat.Apply(&pb.Entry{Op: &pb.Entry_Drain{Drain: r.cat.Policy().DrainOf(k, r.whole)}})
	if r.drainedAt = never; k != nil {
		r.drainedAt, r.drainDebt = r.now+r.durableAfter(), min(r.drainDebt, r.drainShare*r.Interval.Seconds())+r.drainShare*r.drainTime()
	}
}

func (r *run) finishDrain() {
	r.cat.Apply(&pb.Entry{Op: &pb.Entry_Manifest{Manifest: r.cat.Drain.Id}})
	r.cat.Apply(&pb.Entry{Op: &pb.Entry_Stored{}})
	r.durableTime = max(r.durableTime, r.known[r.cat.Drain.Id].taken) // an owed checkpoint drains out of order
	r.durable++
	r.restsUntil = r.durableTime + min(r.drainPeriod(), r.durableTime-r.began) // as the leader's, which begins short
	r.tend()
}
