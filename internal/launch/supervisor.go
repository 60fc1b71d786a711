package launch

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/format/pb"
)

// runPrefix starts the ID of every run that a supervisor launches.
const runPrefix = rankenv.LaunchPrefix

// observation is all that the supervisor learns at one moment.
type observation struct {
	now     time.Time
	status  *pb.Status  // nil if no leader answered
	silence error       // and then why
	exit    *exit       // set once, when the job has ended by itself
	signals []os.Signal // all so far
	// allocationEnd is zero if the scheduler has set none. It may move either way.
	allocationEnd time.Time
	// suspended is a process of the job on this machine that a signal has stopped, or 0.
	suspended int
	// asleep is for how long this process itself could not run, as when Slurm has suspended the whole job.
	asleep time.Duration
	// ranksMustStay keeps a spare from moving other nodes' ranks for the sake of shape.ordered.
	ranksMustStay bool
	// removed are the nodes that the scheduler has taken out of the job.
	removed []string
	// rolledBack is set once, when a rollback has ended. status is newer than that.
	rolledBack *exit
	// probed is set once, when a probe has ended.
	probed *exit
	// witnessSignalled says that a signal has ended the last launch's witness.
	witnessSignalled bool
}

// exit is how a job's processes ended. failure is empty if all succeeded.
type exit struct {
	failure string
	code    int  // the exit status of the one that failed, or -1
	final   bool // only the user can mend it
}

// decision is carried out in the order of its fields.
type decision struct {
	events   []Event
	commands []*pb.Command // sent once each, with no regard to the answer
	rollback *pb.Command   // its outcome comes in an observation
	probe    []*pb.Hello   // nodes for an empty step, whose outcome does too
	kill     bool
	err      error
	result   *Result
	launch   *plan
}

// plan is one launch.
type plan struct {
	run    string
	number int // 1 for the first
	nodes  []*pb.Hello
	idle   []idleNode
	counts []int  // of each node's ranks
	renew  bool   // ranks of an earlier launch may still have a watched job's outputs open
	again  bool   // an earlier launch saved nothing
	after  uint64 // the newest checkpoint's ID
}

// byRank returns each rank's node.
func (p plan) byRank() (nodes []*pb.Hello) {
	for slot, n := range p.counts {
		nodes = append(nodes, slices.Repeat(p.nodes[slot:slot+1], n)...)
	}
	return nodes
}

type phase int

const (
	placing    phase = iota // no job; looking for its nodes
	running                 // the job's processes exist
	blaming                 // it failed by itself; looking for the cause
	retreating              // it keeps failing; rolling back
	settling                // it is over; waiting for its last checkpoint to be saved
)

// supervisor decides what happens to a job. It reads no clock and does no I/O.
type supervisor struct {
	Config
	name     string // starts the IDs of its runs
	phase    phase
	since    time.Time // of the phase
	layout   layout
	pulse    pulse
	stop     stopper
	narrator narrator
	retreat  retreat
	launches int
	forming  time.Duration // for how long its own agents did not serve, before the first launch

	first             *pb.Status // at the first launch
	before            *pb.Status // at the last launch
	last              *pb.Status // the last that was heard
	failed            exit       // while blaming
	mourned           []string   // nodes reported lost since the last launch
	crashes, failures int        // since the last progress; failures includes lost nodes
	repeats           int        // crashes since the job last saved another step
	result            Result     // while settling
	clean             bool       // the job exited by itself, with success
	strays            bool       // ranks may have outlived their launch, and no later one is known to have restored
	signalled         stepSignals
	probe             probe
	forgone           forgone
	waitingFor        string // as last reported
	ownRun            string // the last of this launch that the leader has shown
	headway           headway

	observation
	out decision
}

func newSupervisor(c Config, shape shape, name string, now time.Time) *supervisor {
	shape.watched = c.watching()
	return &supervisor{
		Config: c, name: name, since: now,
		layout:   layout{shape: shape, spares: c.Spares, joined: now, shunned: map[string]bool{}, used: map[string]bool{}},
		narrator: narrator{missed: map[string]bool{}, disks: map[string]bool{}},
		pulse:    pulse{hangAfter: c.HangAfter, toTheEnd: shape.direct && c.HangAfter > 0},
		stop:     stopper{started: now, given: c.Deadline, wait: c.StopWait, watched: c.watching()},
	}
}

func (s *supervisor) decide(o observation) decision {
	o.status = without(o.status, o.removed)
	s.observation, s.out, s.layout.removed = o, decision{}, o.removed
	s.last = cmp.Or(o.status, s.last)
	s.excuseSleep()
	s.layout.observe(o.now, o.status)
	s.headway.update(o.now, o.status)
	s.ownRun = cmp.Or(s.run().GetId(), s.ownRun)
	s.hearSignals()
	s.hearProbe()
	s.narrate()
	s.forgo()
	if reason := s.stop.update(o, s.run(), s.pulse.longest); reason != "" {
		s.say("halt", "stopping: %s", reason)
	}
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
	if s.phase == settling {
		s.settle()
	}
	return s.out
}

// excuseSleep keeps the time in which nothing could run out of every wait, and lets the agents find each other again.
func (s *supervisor) excuseSleep() {
	if s.asleep == 0 {
		return
	}
	s.since, s.stop.since = s.since.Add(s.asleep), s.stop.since.Add(s.asleep)
	s.layout.formerLeader, s.layout.regroupedBy = "", s.now.Add(regroupWait)
}

// run returns the leader's run if it began after the last launch. Its ID need
// not be the one given, as a program may name its own runs.
func (s *supervisor) run() *pb.RunStatus {
	run := s.status.GetRun()
	if s.launches == 0 || run == nil || run.Id == s.before.GetRun().GetId() || s.rival(run) {
		return nil
	}
	return run
}

// calm reports whether nothing but news from the leader, a signal or the job's exit
// could call for a decision in the coming while.
func (s *supervisor) calm(while time.Duration) bool {
	run := s.run()
	return s.phase == running && run != nil && s.status.Waiting == "" && run.Connected == run.Size && len(s.layout.down(s.status)) == 0 &&
		s.pulse.died.IsZero() && s.suspended == 0 && s.stop.reason == "" && !s.stop.due(s.now.Add(while), s.pulse.longest) &&
		(s.HangAfter == 0 || s.now.Add(while).Sub(s.pulse.heard) < s.HangAfter)
}

func (s *supervisor) rival(run *pb.RunStatus) bool {
	return strings.HasPrefix(run.GetId(), runPrefix) && !strings.HasPrefix(run.Id, s.name) && run.Id != s.before.GetRun().GetId()
}

func (s *supervisor) supervise() {
	run := s.run()
	s.pulse.update(s.observation, run)
	s.clean = s.exit != nil && s.exit.failure == ""
	switch {
	case s.clean:
		s.end(Result{Outcome: Finished, Reason: "the job finished"})
	case s.exit != nil:
		s.failed, s.probe = *s.exit, probe{pending: s.probe.pending}
		s.enter(blaming)
	case s.stop.reason != "":
		s.halt(run)
	case s.status != nil:
		s.check(run)
	}
}

// halt advises the job to stop, and ends it if it cannot or will not.
func (s *supervisor) halt(run *pb.RunStatus) {
	why := s.stop.overdue(s.observation, run)
	if !s.pulse.seen && s.status != nil {
		why = "it has not called Kedge yet"
	}
	if lost := s.layout.lost(s.status); len(lost) > 0 {
		why = describeLoss(lost)
	}
	if why != "" {
		s.say("halt", "ending the job: %s", why)
		s.out.kill = true
		s.end(s.stop.result())
	} else if run.GetConnected() > 0 && !run.Stop {
		s.out.commands = append(s.out.commands, &pb.Command{Verb: pb.Command_HALT})
		s.stop.advised = true
	}
}

// check looks for a reason to relaunch a job that has not exited.
func (s *supervisor) check(run *pb.RunStatus) {
	if lost := s.layout.lost(s.status); len(lost) > 0 {
		s.out.kill = true
		s.fail(describeLoss(lost), false)
	} else if s.refused() {
		s.out.kill = true
		s.end(refusal(run))
	} else if s.unplaced(run) {
		s.out.kill = true
		s.end(Result{Outcome: GaveUp, Reason: rankenv.ErrUnplaced.Error()})
	} else if s.fenced() {
		s.out.kill = true
		s.replaced()
	} else if hang := s.pulse.hang(s.now, run); hang != "" && s.pulse.left && s.pulse.toTheEnd && !run.GetFailed() {
		s.out.kill = true // a relaunch would write its last output twice
		s.end(Result{Outcome: GaveUp, Reason: fmt.Sprintf("every rank has closed Kedge, but %s was ended, as it had not exited %v later (--hang-after); look at the job's output", s.Command[0], s.HangAfter)})
	} else if hang != "" {
		s.out.kill = true
		s.fail(hang, true)
	} else if late := s.layout.shunLate(s.status, run); late != nil {
		s.out.kill = true
		s.fail(fmt.Sprintf("%s held up %d checkpoints in a row", late.Hello.Name, late.Late), false)
	}
}

func (s *supervisor) place() {
	if s.stop.reason != "" {
		s.end(s.stop.result())
		return
	}
	missing := "the cluster to answer"
	if s.status != nil {
		missing = s.fill()
	}
	// New agents first wait out the lease of a cluster that died. The last of them join only after that.
	limit, waited := s.NodeWait, s.now.Sub(s.since)
	if s.launches == 0 && s.layout.joining && (s.status == nil || s.status.Waiting != "") {
		limit, s.forming = max(limit, joinWait), waited
	} else if s.launches == 0 {
		waited -= min(s.forming, joinWait)
	}
	switch {
	case s.out.err != nil:
	case missing == "" && s.status.Fork != "":
		s.end(Result{Outcome: GaveUp, Reason: s.status.Fork})
	case missing == "":
		s.launch()
	case waited > limit:
		starved := s.probe.failure == "" || len(s.layout.down(s.status)) > 0 // a probe may fail in every allocation
		s.end(Result{Outcome: Stopped, starved: starved, requeue: s.launches > 0 || len(s.removed) > 0, Reason: fmt.Sprintf("waited %v for %s", limit, missing)})
	case missing != s.waitingFor && s.now.Sub(s.since) > quietWait:
		s.waitingFor = missing
		if s.silence != nil {
			missing += ": " + s.silence.Error()
		}
		s.say("wait", "waiting for %s", missing)
	}
}

// fill puts spares in dead nodes' places, and returns what is still missing.
func (s *supervisor) fill() string {
	if s.status.Waiting != "" {
		return "the cluster: " + s.status.Waiting
	}
	if s.layout.slots == nil {
		if !s.layout.complete(s.now, s.status) {
			return "every agent to join"
		}
		if s.out.err = s.layout.choose(s.status); s.out.err != nil {
			return ""
		}
	}
	s.mourn()
	for _, m := range s.layout.replace(s.status, s.ranksMustStay) {
		s.say("spare", "%s takes the place of %s", m.to, m.from)
		if newest(s.status) != nil {
			s.out.commands = append(s.out.commands, &pb.Command{Verb: pb.Command_STAGE, Node: m.to, Ranks: m.ranks})
		}
	}
	if down := s.layout.down(s.status); len(down) > 0 {
		return list(down) + " to return, as no spare is left"
	}
	if s.probe.failure != "" {
		s.askProbe()
		return "Slurm to start a step"
	}
	return ""
}

// mourn reports the nodes that were lost after the job had failed.
func (s *supervisor) mourn() {
	lost := slices.DeleteFunc(s.layout.lost(s.status), func(name string) bool { return slices.Contains(s.mourned, name) })
	if s.launches > 0 && len(lost) > 0 {
		s.mourned, s.strays = append(s.mourned, lost...), true
		s.say("failure", "%s", describeLoss(lost))
	}
}

func (s *supervisor) launch() {
	if s.launches++; s.launches == 1 {
		s.first = s.status
	}
	p := &plan{run: s.runID(), number: s.launches, counts: s.layout.counts, nodes: s.layout.occupy(s.status), idle: s.layout.idle(s.status), renew: s.strays,
		again: s.launches > 1 && lastID(s.status) == lastID(s.before), after: lastID(s.status)}
	s.out.launch, s.before, s.waitingFor, s.ownRun = p, s.status, "", p.run
	s.narrator.resumed, s.signalled = 0, stepSignals{}
	s.pulse.start(s.now)
	s.enter(running)
	s.out.events = append(s.out.events, Event{Kind: "launch", Run: p.run, Nodes: slices.Clone(s.layout.slots),
		Text: fmt.Sprintf("launch %d: %d ranks on %s", s.launches, s.layout.ranks, list(s.layout.slots))})
	if s.status.Job == "" && s.watching() { // it may have restart files of its own
		s.say("resume", "the job has no checkpoint yet")
	} else if s.status.Job == "" {
		s.say("resume", "the job has no checkpoint yet, so it starts from the beginning")
	}
}

// runID names the last launch.
func (s *supervisor) runID() string { return fmt.Sprint(s.name, "-", s.launches) }

func (s *supervisor) enter(p phase) { s.phase, s.since = p, s.now }

func (s *supervisor) say(kind, format string, args ...any) {
	s.out.events = append(s.out.events, Event{Kind: kind, Text: fmt.Sprintf(format, args...)})
}
