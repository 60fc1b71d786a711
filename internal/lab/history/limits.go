package history

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// unknownStarvation is allowed to a call whose rank was killed in it, for the time of which the rank has told nothing.
// A rank tells of a call that sleeps, so this excuses only one that runs or waits for a core.
const unknownStarvation = 5 * time.Second

// checkPauses judges promise 6. A pause runs from the call until the rank has
// rewritten all its bytes, so it includes every stall, and one step's work too.
// The promise assumes a core for each rank, so a wait for one does not count. Nor does it cover a pin, which is a required call.
func (c *checker) checkPauses() {
	stops := slices.DeleteFunc(slices.Clone(c.events[Fault]), func(f *Event) bool { return f.Harm != StopRank })
	var pauses, held []time.Duration
	for _, e := range c.events[Checkpoint] {
		r := c.runs[e.Run]
		end, starved := e.Return, e.Starved
		if exit := r.exits[e.Rank]; end == 0 && exit != nil {
			end = max(exit.Call, e.Call.Add(e.Lasted))
			starved += min(unknownStarvation, end.Sub(e.Call)-e.Lasted)
		} else if e.Lasted > 0 {
			end = e.Call.Add(e.Lasted)
		}
		if end == 0 || e.Pinned || slices.ContainsFunc(stops, func(f *Event) bool {
			return f.Node == r.nodes[e.Rank] && !c.before(end, f.Call) && !c.before(f.end(), e.Call)
		}) {
			continue
		}
		pause := end.Sub(e.Call)
		pauses, held = append(pauses, pause), append(held, pause-starved)
		if pause-starved-e.Work > c.MaxPause {
			c.fail(6, e.Call, "rank %d of run %s was held for %v at step %d, of which %v was for a core and %v may be its own work", e.Rank, e.Run, pause, e.Step, starved, e.Work)
		}
	}
	if len(pauses) == 0 {
		return
	}
	slices.Sort(pauses)
	slices.Sort(held)
	c.PauseP99, c.PauseMax = pauses[(len(pauses)-1)*99/100], pauses[len(pauses)-1]
	if held[(len(held)-1)*99/100] >= max(time.Second, c.MaxPause) {
		c.fail(6, c.events[Checkpoint][0].Call, "the 99th percentile of %d pauses is %v", len(pauses), c.PauseP99)
	}
}

// gauges are what must stay flat, each with the growth that is put down to noise.
var gauges = []struct {
	name  string
	slack int64
	of    func(*Usage) int64
}{
	{"shared memory", 1 << 20, func(u *Usage) int64 { return u.Buffers }},
	{"private memory", 2 << 20, func(u *Usage) int64 { return u.Heap }},
	{"descriptors", 8, func(u *Usage) int64 { return u.Descriptors }},
	{"disk use", 1 << 20, func(u *Usage) int64 { return u.Disk }},
	{"files", 16, func(u *Usage) int64 { return u.Files }},
}

// overMemory leaves out the quarter of the state that promise 7 also allows, since the scenarios' states are small.
func (u *Usage) overMemory() bool {
	const working = 384 << 20
	return u.MemoryCap > 0 && (u.Snapshots > u.MemoryCap || u.Peak > u.MemoryCap+working)
}

// checkUsage judges the caps (promise 7), and that nothing grows under a steady load.
func (c *checker) checkUsage() {
	over := map[string]bool{}
	byNode := map[string][]*Event{}
	for _, e := range c.events[Sample] {
		byNode[e.Node] = append(byNode[e.Node], e)
		u := e.Usage
		if !over[e.Node] && (u.overMemory() || u.DiskCap > 0 && u.Disk > u.DiskCap) {
			over[e.Node] = true
			c.fail(7, e.Call, "%s is over a cap: %+v", e.Node, *u)
		}
	}
	for _, steady := range c.events[Steady] {
		for node, samples := range byNode {
			samples = slices.DeleteFunc(slices.Clone(samples), func(e *Event) bool { return e.Call < steady.Call || e.Call > steady.end() })
			quarter := len(samples) / 4
			if quarter == 0 {
				continue
			}
			for _, g := range gauges {
				// The first quarter is for warming up.
				early, late := median(samples[quarter:2*quarter], g.of), median(samples[len(samples)-quarter:], g.of)
				if late > early+early/10+g.slack {
					c.fail(7, steady.Call, "the %s of %s grew from %d to %d under a steady load", g.name, cmp.Or(node, "the store"), early, late)
				}
			}
		}
	}
}

func median(samples []*Event, of func(*Usage) int64) int64 {
	values := make([]int64, len(samples))
	for i, e := range samples {
		values[i] = of(e.Usage)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// checkObservations turns what was seen from outside into violations.
func (c *checker) checkObservations() {
	for op, promise := range map[Op]int{Foreign: 8, Spared: 11, Intrusion: 10, Await: Liveness, Crash: Liveness} {
		for _, e := range c.events[op] {
			switch {
			case op == Crash && e.Run != "":
				c.fail(10, e.Call, "rank %d of run %s was aborted: %s", e.Rank, e.Run, e.Error)
			case e.Error != "":
				c.fail(promise, cmp.Or(e.Return, e.Call), "%s %s: %s", op, cmp.Or(e.Note, e.Node), e.Error)
			}
		}
	}
	for _, e := range slices.Concat(c.events[Checkpoint], c.events[Skip]) {
		if (e.Op == Skip || e.Code == Skipped) && e.Error == "" {
			c.fail(7, e.Call, "rank %d of run %s was not told why step %d was skipped", e.Rank, e.Run, e.Step)
		}
	}
}

// checkProgress looks for a long stretch with no fault in which a whole run saved nothing.
func (c *checker) checkProgress() {
	type stretch struct{ from, to Time }
	var busy []stretch
	for _, f := range c.events[Fault] {
		busy = append(busy, stretch{f.Call, f.end()})
	}
	for _, k := range c.byID {
		busy = append(busy, stretch{k.saved, k.saved})
	}
	slices.SortFunc(busy, func(a, b stretch) int { return cmp.Compare(a.from, b.from) })
	for _, r := range c.runs {
		end := slices.Min(slices.Collect(maps.Values(r.last)))
		for _, later := range c.runs {
			if later.began > r.began {
				end = min(end, later.began)
			}
		}
		calm := r.began
		for _, b := range append(busy, stretch{forever, forever}) {
			if calm >= end {
				break
			}
			if idle := min(b.from, end).Sub(calm); idle > c.Progress+c.Skew {
				c.fail(Liveness, calm, "run %s saved nothing for %v, with no fault", r.name, idle.Round(time.Second))
			}
			calm = max(calm, b.to)
		}
	}
}
