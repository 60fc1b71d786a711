package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// motion follows a count of bytes, so that a deadline can run from the last that moved.
type motion struct {
	bytes int64
	at    time.Time
}

func (m *motion) add(bytes int64, now time.Time) {
	if bytes > 0 {
		m.bytes, m.at = m.bytes+bytes, now
	}
}

// reach takes in a total. Work that falls back and is done again is no progress.
func (m *motion) reach(total int64, now time.Time) { m.add(total-m.bytes, now) }

// still returns how long m has stood still, counting from began at the earliest.
func (c *Coordinator) still(m motion, began time.Time) time.Duration {
	return min(c.since(began), c.since(m.at))
}

// followStoreSave counts the drain of a checkpoint that is saved through the store, or that a rollback waits for, as a save.
func (c *Coordinator) followStoreSave() {
	if k := c.cat.Find(c.cat.Drain.Id); k != nil && (k.ViaStore() && !k.Saved() || k == c.cat.RollbackSource()) && c.drainMoved.After(c.saves.at) {
		c.saves.add(1, c.drainMoved)
	}
}

// followRestore notes the progress of a round. Ranks may also wait for what other nodes fetch from the store.
func (c *Coordinator) followRestore(r *round, t *tally) {
	total := int64(t.entered) + int64(t.restored) + t.tiers.Memory + t.tiers.Disk + t.tiers.Peer + t.tiers.Store
	before := r.read.bytes
	r.read.reach(total, c.now)
	c.restores.add(r.read.bytes-before, c.now)
	for _, f := range r.resharding.fetches {
		if f.task != nil && f.task.done > 0 && f.task.moved.After(c.restores.at) {
			c.restores.add(1, f.task.moved)
		}
	}
}

// awaited reports whether the run's ranks wait for Kedge. A call that some rank has
// yet to make waits for that rank, and so does a restore whose bytes stand still.
func (c *Coordinator) awaited() bool {
	if c.cat.Running() == nil {
		return false
	}
	for number, r := range c.rounds {
		choice := c.cat.Round(number).GetChoice()
		if choice == nil || isPending(choice) && !c.mayTell(choice) || c.reading(choice, r) && c.since(c.restores.at) <= c.Pace().Report() {
			return true
		}
	}
	return slices.ContainsFunc(c.parts, func(p part) bool { return p.Waiting }) && !slices.ContainsFunc(c.attempts, func(a *attempt) bool {
		return slices.ContainsFunc(c.parts, func(p part) bool { return p.Connected > 0 && p.LowSeq <= a.seq })
	})
}

// reading reports whether ranks may be reading what a round has chosen.
func (c *Coordinator) reading(choice *pb.Choice, r *round) bool {
	return isPending(choice) && c.still(c.restores, r.chosen) < c.attemptDeadline()
}

// isPending reports whether a round has chosen a checkpoint that its ranks have yet to restore.
func isPending(choice *pb.Choice) bool {
	return choice.GetId() != 0 && !choice.Restored && choice.Error == ""
}
