package plan

import (
	"math/rand/v2"
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// failureRate is the failures of all kinds in a second.
func (c Config) failureRate() (rate float64) {
	for _, mean := range c.meanTimes() {
		if mean > 0 {
			rate += 1 / mean.Seconds()
		}
	}
	return rate
}

// drawGap returns the seconds until the next failure.
func (c Config) drawGap(random *rand.Rand) float64 {
	if c.failureRate() == 0 {
		return never
	}
	return random.ExpFloat64() / c.failureRate()
}

// drawVictims returns the nodes that a failure takes: one, a rack, neighbouring racks, or all.
func (c Config) drawVictims(random *rand.Rand) (first, count int) {
	sizes, left := []int{1, c.RackSize, min(c.OutageRacks, c.Nodes) * c.RackSize, c.Nodes}, random.Float64()*c.failureRate()
	for kind, mean := range c.meanTimes() {
		if mean > 0 && left >= 0 {
			count, left = sizes[kind], left-1/mean.Seconds()
		}
	}
	first = random.IntN(c.Nodes) / count * count
	return first, min(count, c.Nodes-first)
}

// fail takes count nodes and their disks. The job resumes on spares, or in another allocation if there are too few.
func (r *run) fail(first, count int) {
	if r.failures++; count > r.RackSize {
		r.outages++
	}
	r.attempt, r.savedAt, r.restsUntil = nil, never, 0
	if r.now >= r.blocked && r.absent(r.safe) > 0 {
		r.safe.staged = true
		clear(r.safe.missing)
	}
	for id, k := range r.known {
		if !k.freed || k.staged {
			r.destroy(k, k.staged || r.cat.Find(id).SingleCopy(), first, first+count)
		}
	}
	chosen, passed := r.cat.Choose(r.whole)
	from := &checkpoint{}
	if chosen != nil {
		from = r.known[chosen.Record.Id]
		r.cat.Apply(&pb.Entry{Op: &pb.Entry_Choose{Choose: &pb.Choice{Id: chosen.Record.Id, Restored: true}}})
	}
	if from.work < r.safe.work {
		r.fallbacks++
	}
	r.safe = from
	r.redone += r.work - from.work
	r.work, r.sinceCall = from.work, from.work
	r.tend()
	if count == r.Nodes { // nothing is left to wait, or to drain
		r.goThroughStore(nil)
		return
	}
	wait, enough := r.spares.take(r.Config, r.now, count)
	if wait += r.Notice.Seconds(); !enough {
		r.starved++
		r.stand(wait, &r.resume)
		r.goThroughStore(chosen)
		return
	}
	if len(passed) > 0 {
		wait += r.RestoreWait.Seconds()
	}
	r.block(wait+r.recoveryTime(r.storeTime(r.absent(from))), &r.resume)
	r.repairedAt = r.blocked + 2*float64(r.Keep)*r.fetchTime()
}

func (r *run) destroy(k *checkpoint, single bool, first, end int) {
	if k.emptied == nil {
		k.emptied, k.missing = map[int]bool{}, map[int]bool{}
	}
	for node := first; node < end; node++ {
		if k.emptied[node] = true; single {
			k.missing[node] = true
		}
		for _, bundle := range r.held[node] {
			if !slices.ContainsFunc(r.holders[bundle], func(holder int) bool { return !k.emptied[holder] }) {
				k.missing[bundle] = true
			}
		}
	}
}

func (r *run) repair() {
	r.repairedAt = never
	for _, k := range r.known {
		clear(k.emptied)
	}
}
