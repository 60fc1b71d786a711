package supervisor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/blame"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
)

// runPrefix starts the ID of every run that a supervisor launches.
const runPrefix = rankenv.LaunchPrefix

type phase int

const (
	placing    phase = iota // no job; looking for its nodes
	running                 // the job's processes exist
	blaming                 // it failed by itself; looking for the cause
	retreating              // it keeps failing; rolling back
	settling                // it is over; waiting for its last checkpoint to be saved
	away                    // it has been offered to another allocation, or is with one
)

type supervisor struct {
	Config
	name     string // starts the IDs of its runs
	phase    phase
	since    time.Time // of the phase
	layout   layout
	pulse    pulse
	startUp  startUp
	stop     stopper
	narrator narrator
	retreat  retreat
	custody  custody
	keeper   keeper
	ahead    readAhead
	memos    memoLine
	court    court
	sizer    sizer
	requests relaunchRequests
	launches int
	forming  time.Duration // for how long its own agents did not serve or had not all joined, before the first launch

	first             *pb.Status // at the first launch
	before            *pb.Status // at the last launch
	idle              []IdleNode // likewise
	last              *pb.Status // the last that was heard
	silence           silence
	failed            Exit     // the last launch, if it has by itself
	failure           Failure  // the last that was counted
	mourned           []string // nodes reported lost since the last launch
	crashes, failures int      // since the last progress; failures includes lost nodes
	repeats           int      // crashes since the job last saved another step
	result            Result   // while settling
	clean             bool     // the job exited by itself, with success
	strays            bool     // ranks may have outlived their launch, and no later one is known to have restored
	lackedStore       bool     // it was down before the last launch had restored
	awaitsStore       bool     // and that launch has failed by itself
	signalled         stepSignals
	relaunch          string // why a rank of the last launch has asked for another
	overtakenBy       uint64 // the last checkpoint for which the job was launched again
	probe             probe
	forgone           forgone
	waitingFor        string // as last reported
	ownRun            string // the last of this launch that the leader has shown
	mostLoaded        uint64 // a claim that begins again makes no progress by that
	headway           facts.Headway

	Observation
	out Decision
}

func newSupervisor(c Config, shape Shape, name string, now time.Time) *supervisor {
	s := &supervisor{
		Config: c, name: name, since: now,
		layout:   layout{Shape: shape, given: shape.Ranks > 0, spares: c.Spares, watched: c.Watched, joined: now, used: map[string]bool{}},
		narrator: narrator{missed: map[string]bool{}, disks: map[string]bool{}},
		pulse:    pulse{hangAfter: c.HangAfter, inherited: c.Rhythm, toTheEnd: shape.Direct && c.HangAfter > 0},
		stop:     stopper{started: now, given: c.Deadline, wait: c.StopWait, watched: c.Watched, sameNodes: c.SameNodes, keeping: c.Keeping != nil},
	}
	s.court = court{Judge: blame.New(c.Blames, now), layout: &s.layout, sizer: &s.sizer, seen: &s.Observation, out: &s.out}
	if s.sizer = (sizer{layout: &s.layout, declared: c.Sizes}); len(c.Sizes) > 0 {
		s.layout.largest = slices.Max(c.Sizes)
	}
	return s
}

func (s *supervisor) Decide(o Observation) Decision {
	o.Status = without(o.Status, o.Removed)
	s.Observation, s.out, s.layout.removed = o, Decision{}, o.Removed
	if o.Nodes != nil {
		s.layout.Names = o.Nodes
	}
	s.silence.update(o)
	if s.followCustody() {
		return s.out
	}
	s.last, s.court.unmarked = cmp.Or(o.Status, s.last), o.Status
	s.court.markEvicted()
	s.excuseSleep()
	s.headway.Update(o.Now, o.Status)
	s.ownRun = cmp.Or(s.run().GetId(), s.ownRun)
	s.noteReturns()
	s.hearSignals()
	s.hearProbe()
	s.narrate()
	noteOutage(s)
	s.forgo()
	s.stop.keepers.follow(s.Now, s.Status, &s.out)
	s.stop.heir = s.stopFor()
	if reason := s.stop.update(o, s.run(), s.pulse.longest); reason != "" {
		s.say("halt", "stopping: %s", reason)
	}
	if why := s.requests.take(s.Status); why != "" && s.phase == running && !s.Errand {
		s.stop.stopForRelaunch(s.Now, s.run(), why, &s.out)
	}
	s.summon()
	prepareForKeepers(s)
	// One observation can take the job from a failure to its relaunch.
	if s.phase == running {
		s.supervise()
	}
	if s.phase == blaming {
		s.blame()
	}
	if s.phase == retreating {
		s.awaitRollback()
	}
	if s.phase == placing {
		s.place()
	}
	if s.phase == running {
		s.readAhead()
	}
	if s.phase == settling {
		s.settle()
	}
	s.out.Shortage, s.out.Surplus = s.shortage(), s.layout.surplus(s.Observation, s.phase == running)
	return s.out
}

// excuseSleep keeps the time in which nothing could run out of every wait, and lets the agents find each other again.
func (s *supervisor) excuseSleep() {
	if s.Asleep != 0 {
		s.since, s.stop.since = s.since.Add(s.Asleep), s.stop.since.Add(s.Asleep)
		s.layout.wakingUntil = s.Now.Add(waits.WakeWait)
	}
	s.layout.waking = s.Now.Before(s.layout.wakingUntil)
}

// run returns the leader's run if it began after the last launch. Its ID need
// not be the one given, as a program may name its own runs.
func (s *supervisor) run() *pb.RunStatus {
	run := s.Status.GetRun()
	if s.launches == 0 || run == nil || run.Id == s.before.GetRun().GetId() || s.rival(run) {
		return nil
	}
	return run
}

func (s *supervisor) History() History {
	return History{Launches: s.launches, RunID: s.ownRun, Run: s.run(), Before: s.before, Last: s.last, StartUp: s.startUp.took, UnderWay: s.phase == running || s.phase == blaming,
		Serving: s.Status != nil && s.Status.Waiting == "", Heir: s.custody.to, Unfinished: s.Unfinished, Reached: s.Reached,
		Failure: s.failure.counted(s.failures, s.before, s.last), Rhythm: s.pulse.rhythm(), Blames: s.court.Cases(), Exam: s.court.exam.serial,
		Deadline: s.stop.deadline, Parting: s.custody.parting, LastDrain: s.stop.lastDrain()}
}

func (s *supervisor) Calm(while time.Duration) bool {
	run := s.run()
	return s.phase == running && run != nil && s.Status.Waiting == "" && run.Connected == run.Size && len(s.layout.down(s.Status)) == 0 &&
		s.pulse.died.IsZero() && s.Suspended == 0 && s.court.isCalm(while) && s.stop.reason == "" && !s.stop.overtime(s.Now) && !s.stop.due(s.Now.Add(while), s.pulse.longest) &&
		(s.HangAfter == 0 || s.Now.Add(while).Sub(s.pulse.heard) < s.HangAfter)
}

func (s *supervisor) rival(run *pb.RunStatus) bool {
	return strings.HasPrefix(run.GetId(), runPrefix) && !strings.HasPrefix(run.Id, s.name) && run.Id != s.before.GetRun().GetId()
}

func (s *supervisor) supervise() {
	run := s.run()
	s.pulse.update(s.Observation, run)
	if !s.Watched { // its files are restored before its program starts
		s.startUp.update(s.Now, run)
	}
	if s.Status != nil {
		s.noteEnd()
	}
	s.relaunch = cmp.Or(s.Relaunch, s.relaunch)
	if s.Exit != nil && s.relaunch != "" { // its status comes of that refusal, so --no-retry does not apply
		s.Exit = &Exit{Failure: s.relaunch, Code: -1}
	}
	s.clean = s.Exit != nil && s.Exit.Failure == ""
	switch {
	case s.clean:
		s.end(finished)
	case s.Exit != nil && s.Errand:
		s.end(Result{Outcome: GaveUp, Reason: s.Exit.Failure})
	case s.Exit != nil:
		s.seekBlame(*s.Exit)
	case s.custody.lapsed(s.Now, s.Status, s.last):
		s.out.Kill = true
		s.fail("the store or the leader is away, so the last allocation may take the job back", false)
	case s.stop.reason != "":
		s.halt(run)
	case s.Status != nil:
		s.check(run)
	case s.LeaseStill > max(s.NodeWait, waits.StillLimit): // a launcher may wait for dead nodes for ever
		s.out.Kill = true
		s.end(stoppedBy(ending.Nodes, "waited %v for the cluster to answer", s.LeaseStill.Round(time.Second)))
	}
}

// halt advises the job to stop, and ends it if it cannot or will not.
func (s *supervisor) halt(run *pb.RunStatus) {
	known := run
	if s.Status == nil && s.last.GetRun().GetId() == s.ownRun {
		known = s.last.Run
	}
	why := s.stop.overdue(s.Observation, known, s.last.GetStoreError() != "" && s.headway.Still(s.Now, s.stop.since) > s.NodeWait)
	if why == "" && s.Status != nil && s.pulse.died.IsZero() && !s.pulse.left { // ranks may well leave one by one now, and a script work on
		why = s.pulse.hang(s.Now, run)
	}
	if left := run.GetSize() - run.GetConnected(); why != "" && run.GetConnected() > 0 && run.Connected < run.Size {
		why += fmt.Sprintf("; %d of its %d ranks have left, so they may not have stopped at one step", left, run.Size)
	}
	if !s.pulse.seen && facts.Tells(s.Status) {
		why = "it has not called Kedge yet"
	}
	if lost := s.layout.lost(s.Status); len(lost) > 0 {
		why = describeLoss(lost)
	}
	if why != "" {
		s.say("halt", "ending the job: %s", why)
		s.out.Kill = true
		s.end(s.stop.result())
	} else if run.GetConnected() > 0 && !run.Stop {
		s.out.Commands = append(s.out.Commands, &pb.Command{Verb: pb.Command_HALT, Supervising: true})
		s.stop.advised = true
	}
}

// check looks for a reason to relaunch a job that has not exited.
func (s *supervisor) check(run *pb.RunStatus) {
	s.court.followPace(run, facts.Progressed(s.before, s.Status), s.stop.left(s.Now), s.startUp.cost())
	if lost := append(s.layout.lost(s.Status), s.sparesLost()...); len(lost) > 0 {
		s.out.Kill = true
		s.fail(describeLoss(lost), false)
	} else if why := s.doubt(); why != "" {
		s.out.Kill = true
		s.seekBlame(Exit{Failure: why, Code: -1})
	} else if s.refused() {
		s.out.Kill = true
		s.end(refusal(run))
	} else if s.unplaced(run) {
		s.out.Kill = true
		s.end(Result{Outcome: GaveUp, Reason: rankenv.ErrUnplaced.Error()})
	} else if s.layout.miscounts(run) && run.Id == s.runID() { // `kedge import` names its own run, and is never resumed
		s.out.Kill = true
		s.end(Result{Outcome: GaveUp, Reason: fmt.Sprintf("%s was started once for each of %s, and has opened Kedge with %d, so the same command could not resume it; "+
			"if it starts its ranks itself, give --launcher", s.Program, health.Count(s.layout.Ranks, "rank"), run.Size)})
	} else if s.fenced() {
		s.out.Kill = true
		s.replaced()
	} else if s.relaunch != "" {
		s.out.Kill = true
		s.seekBlame(Exit{Failure: s.relaunch, Code: -1})
	} else if hang := s.court.hang(&s.pulse, run); hang != "" && s.pulse.left && s.pulse.toTheEnd && !run.GetFailed() {
		s.out.Kill = true // a relaunch would write its last output twice
		s.end(Result{Outcome: GaveUp, Reason: fmt.Sprintf("every rank has closed Kedge, but %s was ended, as it had not exited %v later (--hang-after); look at the job's output", s.Program, s.HangAfter)})
	} else if down := s.layout.down(s.Status); hang != "" && len(down) > 0 { // a job that hangs cannot wait for a node, and is not to blame
		s.out.Kill, s.layout.occupied = true, false
		s.fail(describeLoss(down), false)
	} else if hang != "" {
		if s.out.Kill = !s.pulse.died.IsZero() || !s.court.examinesHang(hang); s.out.Kill { // a dead rank is evidence enough
			s.fail(hang, true)
		}
	} else if overtaken(s, run) {
		takeNewer(s, run.Newer)
	} else if sickness := s.sizer.sickness(s.Status); sickness != "" && !s.pulse.left {
		s.out.Kill = true
		s.fail(sickness, false)
	} else if why := s.sizer.growth(s.Now, s.Status, s.stop.left(s.Now), s.startUp.cost()); why != "" && facts.Progressed(s.before, s.Status) && !s.pulse.left {
		s.stop.stopForRelaunch(s.Now, run, why, &s.out)
	} else if sickness == "" && s.Nodes == nil { // a member of an ensemble may yet get spares
		s.narrateSickness()
	}
}

const lateAgents = "every agent to join"

func (s *supervisor) place() {
	if s.Keeping != nil {
		keep(s)
		return
	} else if s.stop.reason != "" {
		s.end(s.stop.result())
		return
	}
	if s.Loaded > s.mostLoaded {
		s.mostLoaded, s.since = s.Loaded, s.Now
	}
	missing := "the cluster to answer"
	if s.Status != nil {
		missing = s.fill()
	}
	// New agents first wait out the lease of a cluster that died. The last of them join only after that.
	limit, waited := s.NodeWait, s.Now.Sub(s.since)
	if s.launches == 0 && s.layout.Joining && (s.Status == nil || s.Status.Waiting != "") {
		gathering := time.Duration(s.Status.GetSettings().GetRestoreWaitMs()) * time.Millisecond // a new leader waits so long for the last one's nodes
		limit, s.forming = max(limit, waits.JoinWait+gathering), waited
	} else if s.layout.Joining && missing == lateAgents { // the layout ends this wait by itself
		waited, s.forming = 0, waited
	} else if s.launches == 0 {
		waited -= min(s.forming, 2*waits.JoinWait)
	}
	switch {
	case s.out.Err != nil:
	case missing == "" && s.Status.Fork != "":
		s.end(Result{Outcome: GaveUp, Reason: s.Status.Fork})
	case missing == "":
		s.launch()
	case waited > limit && !s.silence.isUnder(min(limit, waits.SettleWait)):
		cause := ending.Nodes
		if (s.probe.failure != "" || s.awaitsStore) && len(s.layout.down(s.Status)) == 0 {
			cause = ending.Outage
		}
		s.end(stoppedBy(cause, "waited %v for %s", limit, missing))
	case missing != s.waitingFor && s.Now.Sub(s.since) > waits.QuietWait:
		s.waitingFor = missing
		if s.Silence != nil {
			missing += ": " + s.Silence.Error()
		}
		s.say("wait", "waiting for %s", missing)
	}
}

// fill puts spares in dead nodes' places, and returns what is still missing.
func (s *supervisor) fill() string {
	if s.Status.Waiting != "" {
		return "the cluster: " + s.Status.Waiting
	}
	if shaky(s.Status, s.last) {
		return "the store, to show that the job is still here: " + cmp.Or(s.Status.StoreError, "it does not answer")
	}
	if s.awaitsStore && missesStore(s.Status) {
		return "the store, without which the job has not restored: " + cmp.Or(s.Status.StoreError, "it does not answer")
	}
	if s.layout.slots == nil {
		if !s.layout.complete(s.Now, s.Status) {
			return lateAgents
		}
		if s.out.Err = cmp.Or(checkDisks(s.Config, s.Status), s.layout.choose(s.Status)); s.out.Err != nil {
			return ""
		} else if s.out.Err = s.sizer.begin(); s.out.Err != nil {
			return ""
		}
		s.court.recallEvictions()
	}
	s.mourn()
	s.ahead.welcome(s.sizer.settle(s.Status, terms{returnWait: min(waits.ShrinkWait, s.NodeWait/2), ranksMustStay: s.RanksMustStay}, &s.out)...)
	if down := s.layout.down(s.Status); len(down) > 0 && s.Nodes != nil {
		return facts.List(down) + " to return, or a spare of the ensemble"
	} else if len(down) > 0 {
		return facts.List(down) + " to return, as no spare is left"
	}
	if evicted := s.court.awaitedEvictions(); len(evicted) > 0 {
		return "a spare of the ensemble, in place of " + facts.List(evicted)
	}
	if s.probe.failure != "" {
		s.askProbe()
		return "Slurm to start a step"
	}
	return ""
}

// mourn reports the nodes that were lost after the job had failed.
func (s *supervisor) mourn() {
	lost := slices.DeleteFunc(s.layout.lost(s.Status), func(name string) bool { return slices.Contains(s.mourned, name) })
	if s.launches > 0 && len(lost) > 0 {
		s.mourned, s.strays = append(s.mourned, lost...), true
		s.say("failure", "%s", describeLoss(lost))
	}
}

func (s *supervisor) launch() {
	if s.launches++; s.launches == 1 {
		s.first = s.Status
		s.Unfinished = s.Unfinished || s.EndedAt != nil && facts.Newest(s.Status).GetId() > *s.EndedAt // as after a rollback
	}
	if s.Unfinished && facts.Newest(s.Status).GetId() > s.Reached.GetId() { // it has gone on from there
		s.Reached = nil
	}
	p := &Plan{Run: s.runID(), Number: s.launches, Counts: s.layout.Counts, Nodes: s.layout.occupy(s.Status), Idle: s.layout.idle(s.Status), Renew: s.strays}
	p.LastTry = s.crashes >= max(s.MaxFailures-1, 1)
	p.RollCall = s.needsRollCall(p.Idle)
	s.court.launch(p)
	s.memos.launch(p, s.Now)
	s.out.Launch, s.before, s.idle, s.waitingFor, s.ownRun = p, s.Status, slices.Clone(p.Idle), "", p.Run
	s.narrator.resumed, s.signalled, s.failed, s.relaunch = 0, stepSignals{}, Exit{}, ""
	s.lackedStore, s.awaitsStore = false, false
	s.custody.sure = s.Now
	s.pulse.start(s.Now)
	s.startUp.launch(s.Now)
	s.enter(running)
	s.out.Events = append(s.out.Events, Event{Kind: "launch", Run: p.Run, Nodes: slices.Clone(s.layout.slots),
		Text: fmt.Sprintf("launch %d: %d ranks on %s", s.launches, s.layout.Ranks, facts.List(s.layout.slots))})
	if s.Status.Job == "" && s.Watched { // it may have restart files of its own
		s.say("resume", "the job has no checkpoint yet")
	} else if s.Status.Job == "" {
		s.say("resume", "the job has no checkpoint yet, so it starts from the beginning")
	}
	if s.launches == 1 {
		s.out.Events = append(s.out.Events, missLeft(s.Left, s.Status)...)
		if s.layout.Allocation != "" || s.Status.Run == nil { // these agents have had no ranks
			s.ahead.welcome(s.layout.slots...)
		}
	}
}

// runID names the last launch.
func (s *supervisor) runID() string { return fmt.Sprint(s.name, "-", s.launches) }

func (s *supervisor) enter(p phase) { s.phase, s.since, s.layout.occupied = p, s.Now, p == running }

func (s *supervisor) say(kind, format string, args ...any) { s.out.say(kind, format, args...) }

func (d *Decision) say(kind, format string, args ...any) {
	d.Events = append(d.Events, Event{Kind: kind, Text: fmt.Sprintf(format, args...)})
}
