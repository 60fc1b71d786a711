// Package coordinator is the leader's logic: runs, attempts, restores, drains
// and repair. It does no I/O and reads no clock. Its driver feeds it events and
// calls Step, and acts on an Output only once the Output's entries are committed.
// That lets the coordinator apply each entry to its own catalog at once.
package coordinator

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/coordinator/attempts"
	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/commands"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/control/coordinator/copies"
	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/control/coordinator/handover"
	"halyard.example/kedge/internal/control/coordinator/inspect"
	"halyard.example/kedge/internal/control/coordinator/keepers"
	"halyard.example/kedge/internal/control/coordinator/orders"
	"halyard.example/kedge/internal/control/coordinator/recall"
	"halyard.example/kedge/internal/control/coordinator/repair"
	"halyard.example/kedge/internal/control/coordinator/restores"
	"halyard.example/kedge/internal/control/coordinator/roles"
	"halyard.example/kedge/internal/control/coordinator/runs"
	"halyard.example/kedge/internal/control/coordinator/status"
	"halyard.example/kedge/internal/control/coordinator/storelog"
	"halyard.example/kedge/internal/control/coordinator/storework"
	"halyard.example/kedge/internal/control/coordinator/summaries"
	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/control/coordinator/term"
	"halyard.example/kedge/internal/control/coordinator/timekeeper"
	"halyard.example/kedge/internal/control/coordinator/triage"
	"halyard.example/kedge/internal/control/fitness"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
)

// Config is fixed for one term of one leader.
type Config = term.Config

// Output is the result of one Step.
type Output struct {
	Entries []*pb.Entry
	Downs   []orders.Down
	Jobs    []storejob.Job
	Answers map[uint64]*pb.Answer // by request
	Again   bool                  // step again at once
	Awaited bool                  // ranks wait for the next events, so step as soon as they come
	Soon    bool                  // something waits for a time shorter than a heartbeat
	Calm    bool                  // no rank waits for the leader
	Idle    time.Duration         // for so long, heartbeats that are all answered need no step
	News    bool                  // the status has changed in a way that a launcher acts on
	Heir    *pb.Voter             // hand the leadership over to it
	Refuge  *pb.Voter             // likewise, but at once, since this leader is sick
	Fenced  bool                  // a newer epoch exists: leave this one
}

// Coordinator is one leader's state. What is not in the catalog is rebuilt from
// the nodes' reports.
type Coordinator struct {
	// Leeway is how much longer than usual nodes may take to be heard, on a slow network. The driver sets it.
	Leeway time.Duration
	// Overdue says that a node has not answered its heartbeat in time. The driver sets it.
	Overdue bool

	cat        catalog.Catalog
	term       *term.Term
	fleet      *fleet.Fleet
	roles      *roles.Roles
	copies     *copies.Copies
	confirmer  *confirm.Confirmer
	runs       *runs.Runs
	tasks      *tasks.Tasks
	inspector  *inspect.Inspector
	work       *storework.Work
	attempts   *attempts.Attempts
	triage     *triage.Triage
	restores   *restores.Restores
	collector  *collect.Collector
	summarizer *summaries.Summarizer
	repairer   *repair.Repairer
	keepers    *keepers.Keepers
	recaller   *recall.Recaller
	clock      *timekeeper.Clock
	handover   *handover.Handover
	storeLog   *storelog.Writer
	sender     *orders.Sender
	reporter   *status.Reporter
	desk       *commands.Desk

	fenced   bool
	beaten   bool      // this step follows a heartbeat
	headline headline  // as of the last step
	steady   time.Time // since when the run has had all its ranks, and none has restored
	yielded  time.Time
}

// New returns a coordinator that owns cat.
func New(config Config, cat catalog.Catalog, now time.Time) *Coordinator {
	c := &Coordinator{cat: cat}
	config.SheetHeard, config.CommitHeard = config.OnEpochClock(config.SheetHeard), config.OnEpochClock(config.CommitHeard)
	c.term = term.New(config, cat, config.OnEpochClock(now))
	c.fleet = fleet.New(c.term)
	c.roles = roles.New(c.term, c.fleet)
	c.copies = copies.New(c.term, c.fleet, c.roles)
	c.confirmer = confirm.New(c.term, c.fleet, c.roles, c.copies)
	c.runs = runs.New(c.term, c.fleet, c.copies, c.confirmer)
	c.tasks = tasks.New(c.term, c.fleet, c.copies, c.confirmer)
	c.inspector = inspect.New(c.term, c.fleet, c.copies, c.tasks)
	c.work = storework.New(c.term, c.fleet, c.roles, c.copies, c.confirmer, c.runs, c.tasks, c.inspector)
	c.attempts = attempts.New(c.term, c.fleet, c.roles, c.copies, c.confirmer, c.runs, c.work)
	c.triage = triage.New(c.term, c.fleet, c.roles, c.attempts)
	c.restores = restores.New(c.term, c.fleet, c.copies, c.confirmer, c.runs, c.tasks, c.inspector, c.attempts)
	c.collector = collect.New(c.term, c.fleet, c.roles, c.copies, c.confirmer, c.runs, c.work, c.attempts, c.restores)
	c.summarizer = summaries.New(c.term, c.copies)
	c.repairer = repair.New(c.term, c.fleet, c.roles, c.copies, c.tasks, c.inspector, c.work, c.attempts, c.restores, c.collector)
	c.keepers = keepers.New(c.term, c.fleet, c.roles, c.copies, c.confirmer, c.tasks, c.inspector, c.work, c.attempts, c.collector)
	c.recaller = recall.New(c.term, c.fleet, c.roles)
	c.clock = timekeeper.New(c.term, c.fleet, c.runs, c.restores)
	c.handover = handover.New(c.term, c.fleet, c.copies, c.confirmer, c.runs, c.tasks, c.work, c.attempts, c.collector, c.keepers)
	c.storeLog = storelog.New(c.term, c.fleet, c.roles, c.confirmer, c.runs, c.copies, c.work, c.collector, c.clock)
	c.sender = orders.New(c.term, c.fleet, c.roles, c.copies, c.confirmer, c.runs, c.tasks, c.attempts, c.restores, c.collector, c.recaller)
	c.reporter = status.New(c.term, c.fleet, c.roles, c.copies, c.confirmer, c.runs, c.work, c.attempts, c.restores, c.collector, c.clock, c.storeLog, c.triage)
	c.desk = commands.New(c.term, c.fleet, c.copies, c.confirmer, c.runs, c.tasks, c.inspector, c.work, c.attempts, c.restores, c.collector, c.keepers, c.handover, c.reporter)
	return c
}

// Step acts on everything that has happened since the last Step. It should also be called
// after each Beat, and ten times a second or more while an Output says Soon.
func (c *Coordinator) Step(now time.Time) Output {
	c.term.Advance(c.onEpochClock(now))
	c.fleet.NoteNetwork(c.Leeway, c.Overdue)
	if c.fleet.Step() {
		c.roles.NoteFleetMoved()
		c.copies.Invalidate()
	}
	c.collector.ForgetAbsent()
	c.triage.Step()
	c.roles.Place()
	if c.cat.Active {
		c.serve()
	}
	if c.clock.Step(c.handover.WaitingNodes()) {
		c.storeLog.RenewNow()
	}
	out := Output{Answers: c.desk.Step(), Fenced: c.fenced}
	c.confirmer.StepConfirm()
	c.confirmer.StepUnlogged()
	c.storeLog.Step()
	c.recaller.Step()
	out.Downs = c.sender.Send()
	for _, farewell := range c.handover.Released() {
		out.Downs = append(out.Downs, orders.Down(farewell))
	}
	for _, farewell := range c.keepers.Released() {
		out.Downs = append(out.Downs, orders.Down(farewell))
	}
	out.Entries, out.Jobs, out.Again = c.term.Flush()
	out.Awaited = c.confirmer.Unconfirmed() || c.confirmer.AwaitsRecords() || slices.ContainsFunc(c.cat.Checkpoints, func(k *pb.Checkpoint) bool { return !k.Saved() && !k.ViaStore() })
	out.Soon, out.News, out.Heir = out.Awaited || c.restless(), c.news(), c.heir()
	out.Refuge = c.refuge()
	out.Calm = !out.Soon && len(c.attempts.Open()) == 0 && !c.restores.UnderWay()
	if out.Calm && c.idle() {
		out.Idle = c.storeLog.UntilRenewal()
	}
	c.fenced, c.beaten = false, false
	return out
}

func (c *Coordinator) onEpochClock(t time.Time) time.Time { return c.term.Config().OnEpochClock(t) }

// serve is the part of a step that needs an active epoch.
func (c *Coordinator) serve() {
	c.confirmer.StepAnnouncements() // before the events of later calls
	c.fleet.Recall()
	if c.cat.IDs().Low() {
		c.term.Vacate(c.cat.LastId) // its runs go on in the next epoch
	}
	c.work.AdoptHalfDrained()
	c.copies.TakeDamage()
	c.tasks.Step()
	c.inspector.StepChecks()
	c.confirmer.LearnNotices()
	c.attempts.AnnounceStored()
	c.confirmer.StepRecords()
	c.attempts.Step(c.collector)
	c.attempts.StepSaves()
	c.confirmer.WitnessNotices()
	c.confirmer.StepAnnouncements()
	c.attempts.OwePins()
	c.restores.Step(c.collector)
	c.runs.StepVouch()
	c.collector.Step(c.inspector.Reading())
	c.summarizer.Step(c.desk.RecordWishes())
	c.work.StepFlaws()
	c.work.StepDrain(c.desk.DrainWishes(), c.collector.SweepsBehind())
	c.repairer.Step()
	c.keepers.Step()
	c.handover.Step()
	c.tasks.GiveOut(c.beaten, c.work.Haste(), c.restores.UnderWay)
}

// Pace returns that of this cluster.
func (c *Coordinator) Pace() timing.Pace { return c.fleet.Pace() }

// Standing returns what the record of health says of a member.
func (c *Coordinator) Standing(name string) fitness.Standing {
	return c.fleet.Standing(c.fleet.Named(name))
}

// Verdicts returns those on the members that are down. It is for tests.
func (c *Coordinator) Verdicts() map[string]pb.NodeStatus_Verdict {
	verdicts := map[string]pb.NodeStatus_Verdict{}
	for _, n := range c.fleet.Absent() {
		verdicts[n.Name()] = c.triage.Verdict(n)
	}
	return verdicts
}

// Size returns the number of nodes that the cluster has or expects.
func (c *Coordinator) Size() int { return c.fleet.Size() }

// Command starts an operator's request. Its answer comes in an Output.
func (c *Coordinator) Command(id uint64, command *pb.Command) {
	c.clock.Hear(command.Launcher)
	c.sender.Examine(command.Launcher.GetExam())
	c.recaller.Hear(command)
	c.desk.Take(id, command)
}

// Cancel forgets a request that nobody waits for. What it has changed stays changed.
func (c *Coordinator) Cancel(id uint64) { c.desk.Cancel(id) }

// Untold returns a node whose orders are out of date for no reason, with what it should have. It is for tests.
func (c *Coordinator) Untold() (name string, sent, due *pb.Down) { return c.sender.Untold() }

// DrainRests reports whether a saved checkpoint is being left to wait. It is for tests.
func (c *Coordinator) DrainRests() bool { return c.work.DrainStatus().RestsMs > 0 }

// Stored returns the last entry that the store log is known to have. Nothing changes it.
func (c *Coordinator) Stored() *pb.Ledger { return c.cat.Stored }
