package history

import "slices"

// What is seen of a hand-over.
const (
	HandOver Op = "hand-over" // the run in Note had ended at Call, and by Return the next had its state, for which nodes read Usage.Disk bytes of the store
	Released Op = "released"  // the old nodes' agents had gone, and a list then showed these Entries
)

const handOverPromise = 16

// checkHandOvers adds what is promised beyond a restart. The old nodes' release is no fault, so it excuses nothing in the other checks.
func (c *checker) checkHandOvers() {
	for _, e := range c.events[HandOver] {
		if c.faultBetween(e.Call, e.Return) {
			continue
		}
		if read := e.Usage.Disk; read > 0 {
			c.fail(handOverPromise, e.Return, "the hand-over after run %s read %d bytes of the store", e.Note, read)
		}
		var last int64
		for step := range c.runs[e.Note].attempts {
			last = max(last, step)
		}
		if i := slices.IndexFunc(c.events[Restore], func(r *Event) bool { return r.succeeded() && r.Call > e.Call }); i >= 0 && c.events[Restore][i].Step != last {
			c.fail(handOverPromise, e.Return, "run %s ended at step %d, but the job went on from step %d", e.Note, last, c.events[Restore][i].Step)
		}
	}
	for _, e := range c.events[Released] {
		for _, entry := range e.Entries {
			if (entry.State == "lost" || entry.State == "saved" && entry.Short > 0) && !c.faultBetween(e.Call, e.Return) {
				c.fail(handOverPromise, e.Return, "the old nodes were released, though %d was neither durable nor in two new domains", entry.ID)
			}
		}
	}
}

func (c *checker) faultBetween(from, to Time) bool {
	return slices.ContainsFunc(c.events[Fault], func(f *Event) bool { return !c.before(f.end(), from) && !c.before(to, f.Call) })
}

// donorsWent reports whether every node that took k fell silent in the middle of the round e, which had chosen it and cannot change to an older one.
func (c *checker) donorsWent(k *commit, e *Event) bool {
	chosen := slices.ContainsFunc(c.events[Probe], func(p *Event) bool { return p.Run == e.Run && p.succeeded() && p.ID == k.id })
	if !chosen || k.attempt == nil || !c.mayMiss(k, e) {
		return false
	}
	for _, node := range k.attempt.run.nodes {
		if !slices.ContainsFunc(c.events[Fault], func(f *Event) bool {
			return f.Node == node && f.silences() && !c.before(f.Call, e.Call) && !c.before(e.Return, f.Call)
		}) {
			return false
		}
	}
	return true
}
