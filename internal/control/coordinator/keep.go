package coordinator

import (
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
)

type keepState struct {
	askedRule  retention.Rule // by all the agents together
	toldLonger bool           // that the store's rule is longer
	kept       catalog.Retention
	lastCommit uint64 // by this leader, of a call made at lastCalled
	lastCalled time.Time
}

// mergeRules works out what the agents ask to keep.
func (c *Coordinator) mergeRules() {
	c.askedRule = retention.Rule{}
	seen := map[string]bool{"": true}
	merge := func(s *pb.Settings) {
		if c.askedRule.Last = max(c.askedRule.Last, int(s.GetKeepDurable())); !seen[s.GetKeepRule()] {
			c.askedRule, seen[s.KeepRule] = c.askedRule.Union(retention.Stored(s.KeepRule)), true
		}
	}
	merge(c.settings())
	for _, n := range c.all {
		merge(n.hello.Settings)
	}
}

// rule returns what to keep in the store. Agents only add to the store's rule,
// or one start without the flag would delete a week of checkpoints.
func (c *Coordinator) rule() retention.Rule {
	rule := c.cat.Rule().Union(c.askedRule)
	if c.cat.Next.KeepRule == "" {
		// Release 0.1.0 logged no rule, so what it kept has to tell. Only the pins before all the rest are surely no part of it.
		kept := 0
		for _, d := range c.cat.Stored.Durable {
			if catalog.EpochOf(d.Id) < c.cat.Epoch() && (kept > 0 || !c.cat.Pinned(d.Id)) {
				kept++
			}
		}
		rule.Last = max(rule.Last, kept)
	}
	return rule
}

// extendRule logs what the agents add to the store's rule, and says once if they ask for less.
func (c *Coordinator) extendRule() {
	if !c.gathered() {
		return
	}
	rule := c.rule()
	if int(c.cat.Next.Keep) != c.keep || !c.cat.Rule().Covers(rule) {
		c.log(catalog.Keeping(c.keep, rule))
	}
	if !c.toldLonger && !c.askedRule.Covers(rule) {
		c.toldLonger = true
		c.event(&pb.Event{Kind: "keep", Detail: fmt.Sprintf("the store's rule %v holds, though the agents ask for %v; `kedge keep %[2]v --yes` shortens it", rule, c.askedRule)})
	}
}

func (c *Coordinator) retention() catalog.Retention {
	limits := catalog.Limits{Saved: c.keep, Durable: c.rule(), Tight: c.tight}
	if slices.ContainsFunc(limits.Durable.Terms, func(t retention.Term) bool { return t.Steps != 0 }) {
		// Those that wait already have found room, whatever the caps now say.
		limits.Owed = min(max(c.roomForOwed(), c.kept.Waiting), catalog.MaxOwed-c.owedLess)
	}
	return c.cat.Retained(limits, func(k *pb.Checkpoint) bool {
		return c.whole(k) && !c.cat.Withheld(k.Record.Id) && (k.Durable() || c.recorded(k))
	})
}

// roomForOwed returns how many checkpoints can wait for the store without crowding out a new one.
// It goes by the caps and not by what is in use, which lags behind each drop.
func (c *Coordinator) roomForOwed() int {
	if len(c.cat.Checkpoints) == 0 {
		return 0
	}
	others := c.keep + 2 // one is drained, and one is saved
	var share int64      // of one checkpoint, on one node
	for _, k := range c.cat.Checkpoints {
		if len(k.Record.Bundles) > 0 {
			share = k.Record.Bundles[0].Bytes * int64(c.settings().Copies) // the first is the largest
		}
		if !k.Durable() && c.cat.Pinned(k.Record.Id) {
			others++
		}
	}
	fit := int64(catalog.MaxOwed + others)
	for _, n := range c.live {
		usage := n.up.GetReport().GetUsage()
		limit := usage.GetDiskCap()
		if n.hello.Diskless {
			limit = usage.GetMemoryCap()
		}
		if limit > 0 && share > 0 && len(n.up.GetReport().GetHoldings()) > 0 {
			fit = min(fit, limit/share)
		}
	}
	return max(0, int(fit)-others)
}

// complete adds to the next commit's record what follows from its parent.
func (c *Coordinator) complete(record *pb.Record, called time.Time) {
	c.cat.CompareFloats(record)
	// Retention goes by the job's own clock. Setting the machine's clock does not
	// move it under one leader, and from one leader to the next it can only advance.
	if parent := c.cat.Find(record.Parent); !catalog.Unread(parent) {
		elapsed := record.TakenUnixMs - parent.Record.TakenUnixMs
		if record.Parent == c.lastCommit {
			elapsed = called.Sub(c.lastCalled).Milliseconds()
		}
		record.ClockMs = parent.Record.ClockMs + max(0, elapsed)
	}
	c.lastCommit, c.lastCalled = record.Id, called
}

// holdClean pins the last clean checkpoint, and those that records hold or notices name, before retention can collect them.
func (c *Coordinator) holdClean() {
	for id := c.cat.UnlistedPin(); id != 0; id = c.cat.UnlistedPin() {
		c.log(&pb.Entry{Op: &pb.Entry_Pin{Pin: id}})
	}
	for change := c.cat.PinLeft(c.whole); change != nil; change = c.cat.PinLeft(c.whole) {
		c.apply(change)
	}
	if change := c.cat.PinForeign(c.whole); change != nil {
		c.apply(change)
	}
	for change := c.cat.HoldClean(); change != nil; change = c.cat.HoldClean() {
		c.apply(change)
	}
	for change := c.cat.PinHeld(); change != nil; change = c.cat.PinHeld() {
		c.apply(change)
	}
}

// explain adds to info why k is kept, and what has gone wrong in it.
func (c *Coordinator) explain(k *pb.Checkpoint, info *pb.CheckpointInfo) {
	info.KeptFor, info.BlowUps = c.kept.Why(k.Record.Id), c.cat.BlowUps(k.Record)
	info.Owed = !k.Durable() && c.kept.Owes(k.Record.Id)
}
