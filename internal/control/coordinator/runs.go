package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/atlas"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
)

// part is one node's share of a run.
type part struct {
	node *node
	*pb.RunReport
}

// sighting is a run as the live nodes report it.
type sighting struct {
	id, job string
	size    uint32
	number  uint64    // the highest that a node remembers
	active  time.Time // its first probe or checkpoint
	alive   bool      // it has a connected rank
}

// after guesses whether s was launched after other. Ages are only as good as the
// reports were prompt, so that a run has living ranks counts for more.
func (s *sighting) after(other *sighting) bool {
	if s.alive != other.alive {
		return s.alive
	}
	return s.active.After(other.active)
}

// runState is what the leader knows of the current run beyond the catalog.
type runState struct {
	parts     []part // on live nodes
	absent    []part // as last reported by nodes that are down
	active    time.Time
	seenWhole bool // by this leader
	mourned   bool // an event has told of a rank's death
	overtaken int  // final drains that were left for its later checkpoints
	attempts  []*attempt
	timelines map[uint64]*timeline // by seq
	missed    map[uint64]bool      // the seqs of skipped pins
	rounds    map[uint64]*round

	saves, restores motion
	roomState
	vouching

	reported map[string]bool // every run that a live node lists
	waiting  map[string]time.Time
}

func (c *Coordinator) resetRun() {
	c.misplaced = c.misplaced || c.cramped
	c.runState = runState{timelines: map[uint64]*timeline{}, missed: map[uint64]bool{}, rounds: map[uint64]*round{}, waiting: map[string]time.Time{}, reported: c.reported}
	c.shed, c.unlooked = map[uint64]bool{}, map[uint64]time.Time{}
}

func (c *Coordinator) stepRuns() {
	newcomers := c.sightRuns()
	c.noteStanding()
	c.noteDeath()
	c.stepAttempts()
	var newest *sighting
	for _, s := range newcomers {
		if c.judge(s) && (newest == nil || s.after(newest)) {
			newest = s
		}
	}
	c.newcomers = slices.ContainsFunc(newcomers, func(s *sighting) bool { return c.refusal(s.id, s.job, s.size) == nil })
	if newest != nil && !c.reopening(newest) && (c.handedOver(newest) || !c.finishing(newest.active)) {
		c.begin(newest)
		c.sightRuns()
		c.noteStanding()
		c.stepAttempts()
	}
}

// sightRuns finds the parts of the current run, and returns the other active runs.
func (c *Coordinator) sightRuns() []*sighting {
	current := c.cat.Running().GetId()
	before := c.reported
	c.parts, c.absent, c.reported = c.parts[:0], c.absent[:0], map[string]bool{}
	var others []*sighting
	byID := map[string]*sighting{}
	for _, n := range slices.Concat(c.all, c.departed) {
		for _, r := range n.up.GetReport().GetRuns() {
			if r.Id == current && !n.live() {
				c.absent = append(c.absent, part{n, r})
			}
			if !n.live() {
				continue
			}
			c.reported[r.Id] = true
			active := n.reported.Add(-time.Duration(r.ActiveForMs) * time.Millisecond)
			if r.Id == current {
				c.parts = append(c.parts, part{n, r})
				if r.Active {
					c.active = earliest(c.active, active)
				}
			} else if r.Active {
				s := byID[r.Id]
				if s == nil {
					s = &sighting{id: r.Id, job: r.Job, size: r.Size}
					byID[r.Id], others = s, append(others, s)
				}
				s.number, s.active, s.alive = max(s.number, r.Number), earliest(s.active, active), s.alive || r.Connected > 0
			}
		}
	}
	for id := range before {
		if !c.reported[id] && !c.cat.Ended(id) && id != current {
			c.vanished++
		}
	}
	if c.endClash() {
		c.parts, c.absent = nil, nil
	}
	return others
}

// refusal returns why a run that is not the current one never will be, if that is known.
func (c *Coordinator) refusal(id, job string, size uint32) error {
	switch {
	case id == c.clashed:
		return c.clash
	case c.cat.Ended(id):
		return errcode.New(errcode.Replaced, "run %q was replaced by a newer run, or ended by a command or a restart of the cluster; exit, and launch the job with a new run ID", id)
	case size == 0 || size > ranks.Max:
		return errcode.New(errcode.Invalid, "a job has 1 to %d ranks, not %d", ranks.Max, size)
	}
	return atlas.Fits(c.savedJob(), job, size)
}

// reusesID reports whether a node that is new to the current run has sealed a
// call that was saved without it. It must not hear that this call is saved.
func (c *Coordinator) reusesID(r *pb.RunReport) bool {
	return r.Number == 0 && slices.ContainsFunc(r.Attempts, func(a *pb.AttemptReport) bool {
		return a.Bundle != nil && c.cat.Outcome(a.Seq).GetId() != 0 && c.committedBundle(a.Bundle.Id) == nil
	})
}

// judge reports whether a run may begin now, and ends one that never may.
func (c *Coordinator) judge(s *sighting) bool {
	// A run that has outlived its epoch needs no record that absent nodes may keep, so it saves on without them,
	// provided that some earlier checkpoint gives it the job's clock, and counts of NaNs to compare with.
	if c.refusal(s.id, s.job, s.size) != nil || !c.cat.Recalled && (!s.alive || s.number == 0 || c.behind || !c.gathered() || len(c.newestSaved().GetBundles()) == 0) {
		return false
	}
	if _, known := c.waiting[s.id]; !known {
		c.waiting[s.id] = c.now
	}
	if s.number == 0 {
		// A run that was cut off before its first answer must not fence the one that took its place.
		if s.alive && (c.failed() || c.connectedRanks() == 0) || !s.active.Before(c.active) {
			return true
		}
	} else if catalog.EpochOf(s.number) < c.cat.Epoch() && c.cat.Run == nil && c.cat.Next.Run <= s.number && !c.fencedAbove(s.number) {
		// The run outlived its epoch. Any run that replaced it there is known to the
		// store or to most nodes, so it goes on once half of them vouch for it.
		if 2*c.countOf(c.cat.Electorate, func(n *node) bool { return n.live() && n.up.Fence == s.number }) >= len(c.cat.Electorate) {
			return true
		}
		if c.since(c.waiting[s.id]) < c.restoreWait() && c.awaitsNodes() {
			return false
		}
	}
	if c.cat.Recalled {
		c.endRun(s.id)
	}
	return false
}

func (c *Coordinator) fencedAbove(number uint64) bool {
	for _, n := range c.live {
		if n.up.Fence > number && catalog.EpochOf(n.up.Fence) < c.cat.Epoch() {
			return true
		}
	}
	return false
}

// lineageOf returns the latest that the nodes were told of a run of an earlier epoch, or nil for a new run.
func (c *Coordinator) lineageOf(number uint64) (latest *pb.Lineage) {
	stop := false
	for _, n := range c.live {
		l := n.lineage
		if l == nil || n.up.Fence != number {
			continue
		}
		a, b := l.Restored, latest.GetRestored()
		if order := cmp.Or(cmp.Compare(a.GetRound(), b.GetRound()), cmp.Compare(a.GetId(), b.GetId())); latest == nil || order > 0 || order == 0 && (l.SavedSince || l.Continues && !latest.SavedSince) {
			latest = l
		}
		stop = stop || l.Stop
	}
	if stop {
		latest = proto.CloneOf(latest)
		latest.Stop = true
	}
	return latest
}

// reopening reports whether s is the current run's own program, some of whose ranks have yet to close and open again.
// Ending the run would only refuse them their last calls, since s can do nothing without them.
func (c *Coordinator) reopening(s *sighting) bool {
	run := c.cat.Running()
	return run != nil && s.size == run.Size && s.id == reopened(run.Id) && !c.failed() && c.connectedRanks() > 0
}

// reopened returns the ID that client/c/reopen.c gives a process which has closed a run.
func reopened(id string) string {
	if i := strings.LastIndexByte(id, '+'); i >= 0 {
		if count, err := strconv.ParseUint(id[i+1:], 10, 32); err == nil {
			return fmt.Sprintf("%s+%d", id[:i], count+1)
		}
	}
	return id + "+1"
}

// handedOver reports whether a new run has waited long enough for the current one's last checkpoint. It waits
// while that moves. But if the run broke off, the checkpoint is not worth a longer wait than the work that it would save.
func (c *Coordinator) handedOver(s *sighting) bool {
	last, since := c.lastSave(), c.waiting[s.id]
	took := time.Duration(last.GetTookMs()) * time.Millisecond
	if !c.failed() || last == nil || slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a.pin || a.required }) {
		return c.still(c.saves, since) > timing.Handover+2*took
	}
	atStake := s.active.Sub(time.UnixMilli(max(last.UnixMs-last.TookMs, c.cat.Run.GetStartedUnixMs())))
	return c.since(since) > min(max(atStake, 4*c.Pace().Lag), timing.Handover)+2*took
}

// finishing reports whether the current run is about to save a checkpoint that
// it took before the given time.
func (c *Coordinator) finishing(before time.Time) bool {
	if c.cat.Running() == nil {
		return false
	}
	unheard := !c.gathered() && !c.failed() // a new leader's nodes may have whatever is missing
	for _, k := range c.cat.Checkpoints {
		if (!k.Saved() || awaitsLedger(k)) && (unheard || c.whole(k)) && !c.timelines[k.Record.Seq].after(before) {
			return true
		}
	}
	// Ranks that have closed leave their agents to hash what is left.
	closed := 0
	for _, p := range c.parts {
		if p.Connected == 0 && p.Died == 0 {
			closed += ranks.Count(p.Ranks)
		}
	}
	for _, a := range c.attempts {
		// A node's report may be late, so a last call or a pin counts for as long as no rank is known to have died.
		expected := unheard || !c.failed() && (closed > 0 || a.pin)
		if a.skip == nil && (expected || max(a.captured, closed) == int(c.cat.Run.Size)) && !c.timelines[a.seq].after(before) {
			return true
		}
	}
	return false
}

func (c *Coordinator) begin(s *sighting) {
	event := &pb.Event{Kind: "run", Detail: fmt.Sprintf("run %s began with %d ranks", s.id, s.size)}
	if c.failed() {
		event.Cause = "failure"
	}
	run := &pb.Run{Id: s.id, Job: s.job, Size: s.size, StartedUnixMs: c.now.UnixMilli()}
	c.log(&pb.Entry{Op: &pb.Entry_Begin_{Begin: &pb.Entry_Begin{Run: run, Resumes: c.lineageOf(s.number)}}})
	c.needConfirmation()
	c.event(event)
	c.resetRun()
	c.active = s.active
	for _, n := range c.all {
		n.late = 0
	}
}

func (c *Coordinator) endRun(id string) {
	if c.cat.Running().GetId() == id {
		active := c.active
		c.resetRun()
		c.active = active
	}
	c.log(&pb.Entry{Op: &pb.Entry_EndRun{EndRun: id}})
}

// connectedRanks counts the current run's ranks on live nodes.
func (c *Coordinator) connectedRanks() uint32 {
	var count uint32
	for _, p := range c.parts {
		count += p.Connected
	}
	return count
}

// fencedRuns returns the runs that have ended, and whose ranks go on.
func (c *Coordinator) fencedRuns() (ids []string) {
	for _, n := range c.live {
		for _, r := range n.up.GetReport().GetRuns() {
			if r.Connected > 0 && r.Id != c.cat.Running().GetId() && !slices.Contains(ids, r.Id) && c.cat.Ended(r.Id) {
				ids = append(ids, r.Id)
			}
		}
	}
	return ids
}
