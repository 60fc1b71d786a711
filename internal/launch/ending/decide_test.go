package ending

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/jobstate"
)

var (
	term, warning, interrupt = syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGINT
	errAny                   = errors.New("any")
)

func signals(all ...os.Signal) []os.Signal { return all }

// everyEnding visits all the facts that a run can end with, and many that it cannot.
func everyEnding(visit func(Facts)) {
	var f Facts
	each := func(n int, set func(int), next func()) func() {
		return func() {
			for i := range n {
				set(i)
				next()
			}
		}
	}
	either := func(field *bool, next func()) func() { return each(2, func(i int) { *field = i == 1 }, next) }
	heard := [][]os.Signal{nil, {warning}, {term}, {interrupt}, {syscall.SIGHUP}, {warning, term}, {warning, interrupt}, {warning, warning, term}}
	all := func() { visit(f) }
	for _, field := range []*bool{&f.Launched, &f.Halted, &f.Advanced, &f.Hindered} {
		all = either(field, all)
	}
	all = each(3, func(i int) { f.Unqueued, f.Followed = i > 0, i == 2 }, all)
	all = each(3, func(i int) { f.Err, f.Stalled = []error{nil, errAny, nil}[i], i == 2 && f.Outcome != Finished }, all)
	all = each(4, func(i int) { f.InARow, f.Paused = i%3, time.Duration(i/3)*pauses[len(pauses)-1] }, all)
	bySlurm := all
	all = each(len(heard), func(i int) { f.Signals = heard[i] }, func() {
		standings := 1
		if f.Job.Queues() && slices.Contains(f.Signals, os.Signal(term)) {
			standings = int(Requeued) + 1
		}
		each(standings, func(i int) { f.Standing = Standing(i) }, bySlurm)()
	})
	all = each(int(Doubt)+3, func(i int) {
		if f.Outcome, f.Cause = Stopped, Cause(i); i > int(Doubt) {
			f.Outcome, f.Cause = []Outcome{Finished, GaveUp}[i-int(Doubt)-1], 0
		}
	}, all)
	all = each(int(Ousted)+1, func(i int) { f.Place = Place(i) }, all)
	each(int(Keepers)+1, func(i int) { f.Job = Job(i) }, all)()
}

func TestEveryRunEndsInExactlyOneWay(t *testing.T) {
	seen := map[Fate]int{}
	everyEnding(func(f Facts) {
		v := Decide(f)
		seen[v.Fate]++
		must := func(holds bool, rule string) {
			if !holds {
				t.Fatalf("%s:\n%+v\n%+v", rule, f, v)
			}
		}
		told := v.Event == EventGaveUp || v.Event == EventCannotStart
		halted := f.Halted || f.Outcome == Stopped && f.Cause == Halt
		asked := halted || f.Standing == Cancelled || slices.Contains(f.Signals, os.Signal(interrupt)) || slices.Contains(f.Signals, os.Signal(syscall.SIGHUP))
		elsewhere := f.Place == WithHolder || f.Place == WithHeir || f.Place == Ousted
		shown := v.Alarm || v.Notice == jobstate.GaveUp || v.Notice == jobstate.OutOfNodes

		switch v.Fate {
		case Done:
			must(f.Outcome == Finished && f.Err == nil, "only a job that has finished with no error is done")
			must(!f.runsJob() || (v.Event == EventFinished) == f.Launched, "the user hears that it has finished, if it was run")
		case ByPerson:
			atItsLimit := !f.Job.Queues() && (f.Launched && f.Cause != Nodes && f.Cause != Outage || slices.Contains(f.Signals, os.Signal(term)))
			must(asked || atItsLimit || f.Cause == Dismissal || len(f.Signals) > 2, "some person has stopped it")
		case GoesOn:
			must(elsewhere || v.Requeue || f.Followed && v.Turn == Pass, "something goes on with it")
		case Told:
			must(!f.runsJob() || told && shown, "both the event and the status say that it will not go on")
			must(!f.runsJob() || (v.Event == EventGaveUp) == (f.Launched || f.Cause == Doubt), "the event says whether it was launched")
		default:
			must(false, "it has a fate")
		}
		must(v.Fate == Told || !told && !v.Alarm, "nobody is told that a job has ended which has not")
		must(v.Fate == Done || v.Event != EventFinished, "or that it has finished")
		must(!v.Requeue || v.Fate == GoesOn && f.Job.Queues() && f.Outcome == Stopped && !f.Unqueued, "only a stop is requeued, and only at the user's word")
		must(!v.Requeue || !asked, "a person's stop is never undone")
		must(!v.Requeue || v.Turn != End, "a chain that is requeued does not end")
		must(!v.Requeue || f.Cause == NotYet || !elsewhere, "a job that goes on elsewhere is not requeued too")
		must(v.Pause == 0 || v.Requeue && !f.Advanced, "a job that gets on is not held back")
		must(f.Job == Chain || v.Turn == Keep, "only a chain has turns")
		must(f.Job != Chain || elsewhere || !asked || v.Turn == End, "a person's stop ends the chain")
		must(f.Job != Chain || v.Fate != Done || v.Turn == End, "and so does the job's end")
		must(f.Place.HasLastWord() || v.Notice == "", "the notice is the holder's")
		must(v.Notice != jobstate.GaveUp || !v.Requeue, "a job that is requeued has not given up")
		must(f.Job != Errand || v.Event == "" && v.Notice == "" && !v.Alarm, "an errand says nothing of the job")

		byItself := f.Cause == Time || f.Cause == Nodes || f.Cause == Outage || f.Cause == Preemption
		getsOn := f.Advanced || f.InARow == 1
		due := f.Job.Queues() && f.Outcome == Stopped && byItself && getsOn && !elsewhere && !asked && len(f.Signals) < 3 && !f.Unqueued
		must(!due || v.Requeue && v.Pause == 0, "a stop for time, nodes or an outage is requeued at once")

		early := f
		early.Standing, early.InARow, early.Paused, early.Unqueued, early.Followed = Unknown, 0, 0, false, false
		must(early.notice() == v.Notice, "the notice needs no late fact")
	})
	require.Len(t, seen, 4)
}

func TestEndingsThatTheManualNames(t *testing.T) {
	stop := func(job Job, cause Cause, change func(*Facts)) Facts {
		f := Facts{Job: job, Outcome: Stopped, Cause: cause, Launched: true, Advanced: true}
		if change != nil {
			change(&f)
		}
		return f
	}
	termed := func(s Standing) func(*Facts) { return func(f *Facts) { f.Signals, f.Standing = signals(term), s } }
	barren := func(n int) func(*Facts) { return func(f *Facts) { f.Advanced, f.InARow = false, n } }
	const stopped, gaveUp = jobstate.Stopped, jobstate.GaveUp
	for name, c := range map[string]struct {
		Facts
		want Verdict
	}{
		"finished":        {Facts{Job: Chain, Launched: true}, Verdict{Fate: Done, Turn: End, Notice: jobstate.Finished, Event: EventFinished}},
		"missed a pin":    {Facts{Launched: true, Err: errcode.New(errcode.Unsafe, "")}, Verdict{Fate: Told, Notice: jobstate.Finished, Event: EventGaveUp}},
		"kept crashing":   {Facts{Job: Chain, Outcome: GaveUp, Launched: true}, Verdict{Fate: Told, Turn: End, Notice: gaveUp, Event: EventGaveUp}},
		"refused":         {Facts{Job: Requeue, Err: errAny}, Verdict{Fate: Told, Alarm: true, Event: EventCannotStart}},
		"a duplicate":     {Facts{Err: errAny, Place: WithHolder}, Verdict{Fate: GoesOn}},
		"given back":      {Facts{Job: Chain, Outcome: GaveUp, Launched: true, Place: WithHolder}, Verdict{Fate: GoesOn, Notice: gaveUp}},
		"deadline":        {stop(Plain, Time, nil), Verdict{Fate: ByPerson, Notice: stopped}},
		"out of nodes":    {stop(Plain, Nodes, nil), Verdict{Fate: Told, Notice: jobstate.OutOfNodes, Event: EventGaveUp}},
		"drain stalled":   {stop(Plain, Time, func(f *Facts) { f.Stalled = true }), Verdict{Fate: Told, Notice: stopped, Alarm: true, Event: EventGaveUp}},
		"time limit":      {stop(Chain, Time, nil), Verdict{Fate: GoesOn, Requeue: true, Turn: Pass, Notice: stopped}},
		"then halted":     {stop(Chain, Time, func(f *Facts) { f.Halted = true }), Verdict{Fate: ByPerson, Turn: End, Notice: stopped}},
		"scancel":         {stop(Chain, Signal, termed(Cancelled)), Verdict{Fate: ByPerson, Turn: End, Notice: stopped}},
		"stray SIGTERM":   {stop(Requeue, Signal, termed(Running)), Verdict{Fate: GoesOn, Requeue: true, Notice: stopped}},
		"a node failed":   {stop(Chain, Signal, termed(NodeFailed)), Verdict{Fate: GoesOn, Requeue: true, Turn: Pass, Notice: stopped}},
		"Slurm is away":   {stop(Requeue, Signal, termed(Unknown)), Verdict{Fate: Told, Notice: stopped, Alarm: true, Event: EventGaveUp}},
		"one bad start":   {stop(Requeue, Time, barren(1)), Verdict{Fate: GoesOn, Requeue: true, Notice: stopped}},
		"two":             {stop(Chain, Time, barren(2)), Verdict{Fate: Told, Turn: End, Notice: stopped, Alarm: true, Event: EventGaveUp, Spent: true}},
		"preempted":       {stop(Requeue, Preemption, barren(2)), Verdict{Fate: GoesOn, Requeue: true, Notice: stopped}},
		"not requeued":    {stop(Chain, Time, func(f *Facts) { f.Unqueued = true }), Verdict{Fate: Told, Turn: Pass, Notice: stopped, Alarm: true, Event: EventGaveUp}},
		"but followed":    {stop(Chain, Time, func(f *Facts) { f.Unqueued, f.Followed = true, true }), Verdict{Fate: GoesOn, Turn: Pass, Notice: stopped}},
		"handed over":     {stop(Chain, LeftEarly, func(f *Facts) { f.Place = WithHeir }), Verdict{Fate: GoesOn, Turn: Follow}},
		"left to keepers": {stop(Chain, Time, func(f *Facts) { f.Place = WithKeepers }), Verdict{Fate: GoesOn, Requeue: true, Turn: Pass}},
		"keepers fail":    {Facts{Job: Keepers, Launched: true, Err: errAny}, Verdict{Fate: Told, Event: EventStalled}},
	} {
		require.Equal(t, c.want, Decide(c.Facts), name)
	}
}

func TestAJobWhosePausesAreCutShortEndsToo(t *testing.T) {
	f := Facts{Job: Requeue, Outcome: Stopped, Cause: Nodes, InARow: 7}
	require.True(t, Decide(f).Requeue)
	f.InARow++
	require.Equal(t, Told, Decide(f).Fate)
}

// Whatever keeps it from getting on, a campaign ends, and is not quiet for more than about an hour of pauses.
func TestNoCampaignGoesRoundForEver(t *testing.T) {
	for _, cause := range []Cause{LeftEarly, Time, Nodes, Outage} {
		for _, counted := range []bool{false, true} {
			f := Facts{Job: Requeue, Outcome: Stopped, Cause: cause}
			var waited time.Duration
			var events []string
			for allocations := 1; ; allocations++ {
				require.Less(t, allocations, 10)
				if counted {
					f.InARow = allocations
				}
				v := Decide(f)
				if v.Event != "" {
					events = append(events, v.Event)
				}
				if waited += v.Pause; !v.Requeue {
					break
				}
				require.True(t, waited < time.Hour || len(events) > 0)
				f.Paused = max(v.Pause-40*time.Second, 2*time.Minute) // Slurm has its own, and counts from the end of the epilog
			}
			if counted && cause != Nodes && cause != Outage {
				require.Equal(t, []any{time.Duration(0), []string{EventCannotStart}}, []any{waited, events})
			} else {
				require.Equal(t, []string{EventStalled, EventCannotStart}, events)
				require.InDelta(t, 21, waited.Hours(), 1)
			}
		}
	}
}
