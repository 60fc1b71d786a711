package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// round is the leader's own knowledge of one choice and its restore.
type round struct {
	asked   time.Time
	chosen  time.Time
	broken  time.Time // since when the chosen checkpoint has not been whole
	waiting time.Time // since when a restored rank has waited for ranks that have not joined
	owners  []int32   // rank to bundle, in the chosen checkpoint
	read    motion
	trials  trials

	resharding resharding
}

// tally is one round as the nodes report it now.
type tally struct {
	restored uint32
	tiers    *pb.TierBytes
	failure  *pb.RoundReport
	failedOn *node
	entered  int  // ranks on the nodes that are in it
	stale    bool // a node entered it under an earlier epoch's choice
}

// stepRounds picks a checkpoint for each new round, and gives each restore its verdict.
func (c *Coordinator) stepRounds() {
	run := c.cat.Running()
	if run == nil {
		return
	}
	tallies := c.tallyRounds(run)
	maps.DeleteFunc(c.rounds, func(number uint64, _ *round) bool { return tallies[number] == nil })
	for _, number := range slices.Sorted(maps.Keys(tallies)) {
		r := c.rounds[number]
		if r == nil {
			r = &round{asked: c.now, chosen: c.now}
			c.rounds[number] = r
		}
		choice := c.cat.Round(number).GetChoice()
		switch t := tallies[number]; {
		case choice.GetRestored() || choice.GetError() != "":
			r.owners = nil
		case t.stale || overtaken(run, number):
			c.fail(&pb.Choice{Round: number}, errcode.New(errcode.Unreachable, "the cluster restarted during this restore; probe again"))
		case choice == nil:
			c.choose(run, number, r)
		case choice.Id != 0:
			c.stepReshard(run, choice, &r.resharding)
			c.followRestore(r, t)
			c.watchRestore(run, choice, r, t)
		}
	}
}

// overtaken reports whether other ranks have left a round that an earlier epoch
// failed. Those still in it would wait for them in vain.
func overtaken(run *pb.Run, number uint64) bool {
	return run.Origin != run.Number && slices.ContainsFunc(run.Rounds, func(r *pb.Round) bool {
		return r.Choice.Round > number && catalog.CallsBefore(r.Choice.Round) == catalog.CallsBefore(number)
	})
}

func (c *Coordinator) tallyRounds(run *pb.Run) map[uint64]*tally {
	tallies := map[uint64]*tally{}
	for _, p := range c.parts {
		for _, r := range p.Rounds {
			t := tallies[r.Round]
			if t == nil {
				t = &tally{tiers: &pb.TierBytes{}}
				tallies[r.Round] = t
			}
			t.restored += r.Restored
			t.entered += ranks.Count(p.Ranks)
			t.stale = t.stale || p.Number != 0 && p.Number != run.Number
			t.tiers.Memory += r.Tiers.GetMemory()
			t.tiers.Disk += r.Tiers.GetDisk()
			t.tiers.Peer += r.Tiers.GetPeer()
			t.tiers.Store += r.Tiers.GetStore()
			if r.Error != "" && (t.failure == nil || r.CorruptBundle != 0) {
				t.failure, t.failedOn = r, p.node
			}
		}
	}
	return tallies
}

// choose makes a round's choice, unless it is right to wait.
func (c *Coordinator) choose(run *pb.Run, number uint64, r *round) {
	choice := &pb.Choice{Round: number}
	if len(run.Rounds) > 0 && number < run.Rounds[0].Choice.Round {
		c.fail(choice, errcode.New(errcode.Invalid, "this rank is several restores behind the others; every rank must make the same calls"))
		return
	}
	// The run's own earlier calls come first, so that it can restore what it has just taken.
	calls := catalog.CallsBefore(number)
	unsaved := slices.ContainsFunc(c.cat.Checkpoints, func(k *pb.Checkpoint) bool { return !k.Saved() })
	if unsaved && c.still(c.saves, r.asked) < c.restoreWait() || len(c.attempts) > 0 && c.attempts[0].seq <= calls {
		return
	}
	if !c.cat.Recalled || c.behindNodes() || c.cat.RollingBack() || c.reconsidering(r.asked) {
		return
	}
	if run.Branches {
		c.chooseAgain(run, choice, r)
		return
	}
	whole := c.inReach(run, r)
	if whole == nil {
		return
	}
	chosen, passed := c.cat.Choose(whole)
	probed := r.asked
	if number == 0 {
		probed = earliest(probed, c.active) // it may have waited for the same nodes already, in order to begin
	}
	_, foreign := c.cat.Fork(c.whole)
	passed = append(passed, foreign...)
	if len(passed) > 0 && c.worthWaiting(passed[0], chosen, probed) {
		return
	}
	// A new leader has yet to hear from living holders, and would send their bundles' readers to the store.
	if !c.gathered() && slices.ContainsFunc(chosen.GetRecord().GetBundles(), func(b *pb.Bundle) bool { return len(c.holders(b)) == 0 }) {
		return
	}
	// Absent nodes may keep the only records of an earlier epoch's last checkpoints.
	inherited := c.cat.JobHasSaved() && catalog.EpochOf(chosen.GetRecord().GetId()) < c.cat.Epoch()
	began := c.active
	if run.Origin != run.Number {
		began = time.UnixMilli(run.StartedUnixMs) // in this epoch
	}
	if inherited && c.awaitsNodes() && !c.recover && c.since(began) < c.restoreWait() {
		return
	}
	if err := c.cat.Undecided(c.whole); err != nil {
		c.fail(choice, err)
		return
	}
	if chosen == nil && c.cat.JobHasSaved() {
		c.fail(choice, c.nothingToRestore(passed))
		return
	}
	if chosen != nil {
		if err := fitsRun(chosen.Record, run); err != nil {
			c.fail(choice, err)
			return
		}
		choice.Id, choice.Step = chosen.Record.Id, chosen.Record.Step
		choice.Note = strings.Join(c.explainPassed(passed), "; ")
	}
	r.chosen = c.now
	c.log(&pb.Entry{Op: &pb.Entry_Choose{Choose: choice}})
	c.needConfirmation()
}

// fork returns what the operator must choose before any restore.
func (c *Coordinator) fork() string {
	if err := c.cat.Undecided(c.whole); err != nil && c.cat.Recalled && !c.cat.RollingBack() {
		return err.Error()
	}
	return ""
}

// chooseAgain answers a run that has restored, and has committed nothing since. A program may
// restore its state in several steps, so it gets the same checkpoint or none.
func (c *Coordinator) chooseAgain(run *pb.Run, choice *pb.Choice, r *round) {
	const next = "another could mix with what this run has restored; launch the job again"
	switch k := c.cat.Find(run.Restored); {
	case run.Restored < c.cat.Next.Floor:
		c.fail(choice, errcode.New(errcode.Unreachable, "a newer checkpoint than %d has come back, but %s", run.Restored, next))
	case k != nil && c.whole(k):
		choice.Id, choice.Step, choice.Note, r.chosen = run.Restored, k.Record.Step, run.Verdict.Note, c.now
		c.log(&pb.Entry{Op: &pb.Entry_Choose{Choose: choice}})
		c.needConfirmation()
	case k.Lost() || c.waitedSince(r.asked):
		c.fail(choice, errcode.New(errcode.Unreachable, "checkpoint %d can no longer be read, and %s", run.Restored, next))
	}
}

// waitedSince reports whether absent nodes have had the restore wait. The time that
// living ones need to find a new leader is no part of it.
func (c *Coordinator) waitedSince(t time.Time) bool {
	return min(c.since(t), c.since(c.started)-c.reconnectTime()) >= c.restoreWait()
}

func (c *Coordinator) explainPassed(passed []*pb.Checkpoint) []string {
	var notes []string
	for _, k := range passed {
		notes = append(notes, explainMissing(k, cmp.Or(c.healthOf(k).unreachable, c.cutOff[k.Record.Id])))
	}
	return notes
}

// nothingToRestore explains why a job that has saved cannot resume.
func (c *Coordinator) nothingToRestore(passed []*pb.Checkpoint) error {
	why := strings.Join(c.explainPassed(passed), "; ")
	if floor := c.cat.Next.Floor; floor != 0 && !slices.Contains(passed, c.cat.Find(floor)) {
		why = strings.TrimPrefix(fmt.Sprintf("%s; checkpoint %d, the newest that was durable, is lost or was passed over, and nothing older is taken unasked", why, floor), "; ")
		if c.cat.Find(floor).Lost() {
			why += "; it is found again if its files, or the nodes that saved it, come back"
		}
	}
	why = cmp.Or(why, "its checkpoints were lost before one became durable")
	const next = "go back with `kedge rollback ID` (see `kedge list`), or start over with `kedge reset`"
	if absent := c.absentNodes(); len(absent) > 0 {
		return errcode.New(errcode.Unreachable, "job %q has saved, but cannot be restored now: %s. Bring back %s, %s", c.cat.Next.Job, why, names(absent), next)
	}
	// Not errcode.Lost, after which programs try again.
	return errcode.New(errcode.Unreachable, "job %q has saved, but cannot be restored: %s. You can %s", c.cat.Next.Job, why, next)
}

func (c *Coordinator) watchRestore(run *pb.Run, choice *pb.Choice, r *round, t *tally) {
	k := c.cat.Find(choice.Id)
	switch {
	case t.failure != nil:
		code := errcode.Code(t.failure.ErrorCode)
		c.doubtsReach = c.doubtsReach || code == errcode.Unreachable
		if code == errcode.NoRoom {
			c.noteFailedRestore(t.failedOn)
		}
		if t.failure.CorruptBundle != 0 {
			// A reader that blames no file in the store has had old orders, which named none.
			if i := positionOf(k, t.failure.CorruptBundle); i < 0 || !inStore(k, i) || catalog.IsBad(k, i) {
				c.noteRotten(k, t.failure.CorruptBundle, r.chosen)
			}
			code = errcode.Lost
		}
		c.fail(choice, errcode.New(cmp.Or(code, errcode.System), "%s (on %s)", t.failure.Error, t.failedOn.name()))
		return
	case t.restored >= run.Size:
		verdict := proto.CloneOf(choice)
		verdict.Restored, verdict.Dropped = true, c.droppedBlock(choice.Round)
		c.noteResharded(run, verdict)
		c.log(&pb.Entry{Op: &pb.Entry_Choose{Choose: verdict}})
		c.event(&pb.Event{Kind: "restore", Id: choice.Id, Step: choice.Step, Detail: verdict.Note, TookMs: c.since(r.asked).Milliseconds(), Tiers: t.tiers})
		return
	case k == nil || k.Lost():
		c.fail(choice, errcode.New(errcode.Lost, "checkpoint %d was lost or collected after the probe; probe again", choice.Id))
		return
	}
	// A reader that has found a bad file in the store is about to say so itself, with the error after which programs try again.
	if c.whole(k) {
		r.broken = time.Time{}
	} else if r.broken = earliest(r.broken, c.now); c.lost(k) && len(k.Health.Bad) == 0 || c.since(r.broken) > c.restoreWait() {
		c.fail(choice, errcode.New(errcode.Unreachable, "%s any more; probe again", c.explainPassed([]*pb.Checkpoint{k})[0]))
		return
	}
	if t.restored > 0 {
		if err := c.missingRanks(run, r, t); err != nil {
			c.fail(choice, err)
		}
	}
}

// droppedBlock reports whether a rank lacks a saved block of an array that some rank has restored in this round.
// An array that no rank has may be left for a later restore.
func (c *Coordinator) droppedBlock(round uint64) bool {
	seen := map[uint64]bool{}
	for _, p := range c.parts {
		for _, r := range p.Rounds {
			if r.Round != round {
				continue
			}
			for _, array := range r.Arrays {
				if seen[array] = true; seen[array^1] {
					return true
				}
			}
		}
	}
	return false
}

// missingRanks returns an error if the ranks that have their bytes wait in vain.
func (c *Coordinator) missingRanks(run *pb.Run, r *round, t *tally) error {
	for _, p := range c.parts {
		if int(p.Connected) < ranks.Count(p.Ranks) {
			return errcode.New(errcode.Unreachable, "a rank on %s left before the restore was complete; launch the job again", p.node.name())
		}
	}
	if t.entered >= int(run.Size) {
		r.waiting = time.Time{}
		return nil
	}
	limit := c.attemptDeadline()
	if len(c.absent) > 0 {
		limit = c.restoreWait()
	}
	if r.waiting = earliest(r.waiting, c.now); c.still(r.read, r.waiting) > limit {
		return errcode.New(errcode.Timeout, "only %d of %d ranks have joined this restore in %v; check that all of them started with the same run ID, and make the same calls", t.entered, run.Size, limit)
	}
	return nil
}

func (c *Coordinator) fail(choice *pb.Choice, err error) {
	verdict := proto.CloneOf(choice)
	verdict.Error, verdict.ErrorCode = err.Error(), int32(errcode.CodeOf(err))
	c.log(&pb.Entry{Op: &pb.Entry_Choose{Choose: verdict}})
	c.needConfirmation()
	c.event(&pb.Event{Kind: "restore-failed", Id: choice.Id, Step: choice.Step, Detail: verdict.Error})
}

// restoring reports whether ranks may be reading a chosen checkpoint.
func (c *Coordinator) restoring() bool {
	for number, r := range c.rounds {
		if c.reading(c.cat.Round(number).GetChoice(), r) && c.connectedRanks() > 0 {
			return true
		}
	}
	return false
}

// choiceFor returns a round's choice with the sources of one node's ranks, or
// nil if it is not among those that may be told.
func (c *Coordinator) choiceFor(n *node, told []*pb.Choice, number uint64, spans []*pb.Span) *pb.Choice {
	i := slices.IndexFunc(told, func(choice *pb.Choice) bool { return choice.Round == number })
	if i < 0 {
		return nil
	}
	choice, r := told[i], c.rounds[number]
	k := c.cat.Find(choice.Id)
	if k == nil || r == nil || choice.Restored || choice.Error != "" {
		return choice
	}
	choice = proto.CloneOf(choice)
	if choice.Route = c.routeFor(n, k, &r.resharding); k.Record.Size != c.cat.Run.Size {
		return choice
	}
	if r.owners == nil {
		r.owners, _ = ranks.Owners(k.Record.Bundles, k.Record.Size) // checked at the commit
	}
	for _, position := range positionsOf(r.owners, spans) {
		choice.Sources = append(choice.Sources, c.source(k, position))
	}
	return choice
}

// positionsOf returns the bundles that hold the given ranks.
func positionsOf(owners []int32, spans []*pb.Span) []int {
	var positions []int
	for rank := range ranks.All(spans) {
		if int(rank) < len(owners) && (len(positions) == 0 || positions[len(positions)-1] != int(owners[rank])) {
			positions = append(positions, int(owners[rank]))
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}
