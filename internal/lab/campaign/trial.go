package campaign

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/rpc"
)

const (
	// shortestShare of a whole allocation is given to a job that comes back for the rest of a round.
	shortestShare = 0.4
	// mostTries at one round end the trial of a job that cannot run at all.
	mostTries = 8
	// timedSteps of the unbroken run give the time of a step.
	timedSteps = 50
)

// The reasons for which the scheduler ends an allocation. It then queues the job again.
var (
	errTimeLimit     = errors.New("its time is up")
	errFirstNodeLost = errors.New("its first node is lost")
)

// trial is one system's campaign. It plays the scheduler and the person, and runs in namespaces of its own.
type trial struct {
	Request
	site     Site // scaled
	schedule Schedule
	system   system
	clock    *clock
	log      io.Writer // of the job
	progress io.Writer

	allocations int
	hosts       strings.Builder // as in /etc/hosts
	keepers     *smallJob       // the last
	releasedAt  time.Time
	strikes     []Strike
	acts        []Act
	storeBytes  StoreBytes
	lastRead    int64 // from the store, in the last allocation
}

// Act is something that a person had to do.
type Act struct {
	Seconds float64 `json:"at_s"`
	Why     string  `json:"why"`
}

// job is a batch job that runs.
type job struct {
	*allocation
	model    []string // the arguments of the model
	deadline time.Time
	warned   context.Context // ends when the job is told to stop
	warn     func()
	end      context.CancelCauseFunc
}

func (t *trial) say(format string, args ...any) {
	line := fmt.Sprintf("%s %6.1f s: %s\n", t.System, t.clock.now().Seconds(), fmt.Sprintf(format, args...))
	fmt.Fprint(io.MultiWriter(t.progress, t.log), line)
}

// campaign takes the job through its schedule. One more allocation shows how much of the work has reached the store.
func (t *trial) campaign(ctx context.Context) error {
	lastDue := times(t.schedule.Window[1], t.site.Allocation)
	for _, faults := range t.schedule.draw(t.Seed, t.site.Allocation) {
		r := &round{faults: faults}
		for tries := 0; tries == 0 || timed(r.faults) > 0 && r.used < lastDue; tries++ {
			if tries == mostTries {
				return fmt.Errorf("the job has left %d allocations in a row before its faults", tries)
			}
			limit := max(t.site.Allocation-r.used, times(shortestShare, t.site.Allocation))
			if err := t.hold(ctx, t.system, r, limit, t.modelArgs()); err != nil {
				return err
			}
		}
	}
	err := t.hold(ctx, t.system, &round{}, t.site.Allocation, append(t.modelArgs(), "steps=1"))
	return errors.Join(err, t.keepers.end())
}

// runUnbroken makes so many steps with no library and no faults. It returns the time of a step, and the digest.
func (t *trial) runUnbroken(ctx context.Context, steps int64) (time.Duration, string, error) {
	// A short campaign has too few steps to time, so there are two runs.
	var all [2][]event
	for i, args := range [][]string{{fmt.Sprint("steps=", timedSteps+1), fmt.Sprint("paced=", timedSteps+1)}, {fmt.Sprint("steps=", steps)}} {
		if err := t.hold(ctx, unbroken{t}, &round{}, 10*t.site.Allocation, slices.Concat(t.modelArgs(), args)); err != nil {
			return 0, "", err
		}
		if all[i] = t.clock.since(granted); len(ofKind(all[i], digested)) == 0 {
			return 0, "", errors.New("the unbroken run has failed")
		}
	}
	paced := ofKind(all[0], stepped) // the first also makes the ranks' connections
	return (paced[timedSteps].At - paced[0].At) / timedSteps, ofKind(all[1], digested)[0].Text, nil
}

// hold gives the job one allocation, until its script exits or the scheduler ends it.
func (t *trial) hold(ctx context.Context, s system, r *round, limit time.Duration, model []string) error {
	a, err := t.allocate(ctx, t.spares())
	if err != nil {
		return err
	}
	if t.keepers.isRunning() { // the wait is only charged otherwise, but they hold nodes and drain meanwhile
		rpc.Sleep(ctx, time.Until(t.releasedAt.Add(t.site.Queue)))
	}
	began := time.Now()
	j := &job{allocation: a, model: model, deadline: began.Add(limit)}
	held, cancel := context.WithDeadlineCause(ctx, j.deadline, errTimeLimit)
	defer cancel()
	held, j.end = context.WithCancelCause(held)
	j.warned, j.warn = context.WithCancel(context.Background())
	defer j.warn()
	t.say("allocation %d has %d nodes for %v", t.allocations, len(a.nodes), limit.Round(time.Second))
	t.clock.note(event{Kind: granted, N: int64(len(a.nodes))})

	var keepers *smallJob
	if k, isKedge := s.(kedge); isKedge && k.smallJobs && len(r.faults) > 0 {
		if keepers, err = k.queueKeepers(ctx, held, j.deadline); err != nil {
			return err
		}
	}
	inflicted, watched := make(chan error, 1), make(chan bool, 1)
	go func() { inflicted <- t.inflict(held, j, r) }()
	go func() { watched <- t.watch(held, j) }()
	failure := s.run(held, j)
	if len(a.upWhere(func(n *node) bool { return n == a.nodes[0] })) == 0 {
		<-held.Done() // the scheduler has yet to notice
	}
	byScheduler := context.Cause(held)
	j.end(nil)
	t.clock.note(event{Kind: released})
	r.used, t.releasedAt = r.used+time.Since(began), time.Now()
	err, attended := <-inflicted, <-watched
	if keepers != nil {
		err, t.keepers = errors.Join(err, t.keepers.end()), keepers
		err = errors.Join(err, t.strikeKeeper(r))
	}
	switch {
	case byScheduler != nil:
		t.say("the scheduler ends the allocation: %v", byScheduler)
	case failure != nil && !attended:
		t.fetchPerson(false, fmt.Sprintf("the job has failed (%v), and is submitted again", failure))
	}
	t.storeBytes, t.lastRead = a.storeBytes(), a.storeBytes().Read-t.storeBytes.Read
	return errors.Join(err, a.release(), context.Cause(ctx))
}

// watch is the person, who stops a job that has long been stuck or slow, so that it gets other nodes. It reports whether it did.
func (t *trial) watch(ctx context.Context, j *job) bool {
	// Half of the fault's own effect, which a busy machine does not reach for so long.
	slow := times((1+slowFactor)/2, t.site.Step)
	for wellAt, looked := t.clock.now(), 0; rpc.Sleep(ctx, t.site.Interval/4); {
		steps := ofKind(t.clock.since(granted), stepped)
		for ; looked < len(steps); looked++ {
			if looked == 0 || steps[looked].At-steps[looked-1].At-steps[looked].Paused < slow {
				wellAt = steps[looked].At
			}
		}
		if t.clock.now()-wellAt > t.site.Person && !t.isStopping() && !t.schedule.Unwatched {
			t.fetchPerson(true, "the job is stuck or slow, and is stopped and submitted again")
			j.warn()
			return true
		}
	}
	return false
}

// fetchPerson counts an act. The wait for it has just been lived through if the job holds nodes, and is only charged if not.
func (t *trial) fetchPerson(holding bool, why string) {
	e := event{Kind: fetched, N: 1, Text: why}
	if holding {
		e.N = 0
	}
	t.clock.note(e)
	t.acts = append(t.acts, Act{Seconds: t.clock.now().Seconds(), Why: why})
	t.say("a person is needed: %s", why)
}
