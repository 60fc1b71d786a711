package slurm

import (
	"context"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/proc"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/launch/waits"
)

// orphans cancels the Slurm steps whose srun was killed. Only srun ends a step's tasks, so
// those of one that had stalled would run on beside the next launch.
type orphans struct {
	ctx    context.Context
	giveUp context.CancelFunc
	job    Job
	log    func(error)

	mu        sync.Mutex
	cancelled chan struct{} // closed once Slurm has been told of all so far
}

// Adopter returns what a launch tells of its killed processes, or nil.
func (a *Allocation) Adopter() func(pids []int) {
	if a == nil {
		return nil
	}
	return a.orphans.adopt
}

// Adopter is the allocation's, but leaves out a sole step that its srun is known to have cancelled, which saves five calls.
// That srun is killed too, since it waits for the tasks of a dead node.
func (step *Step) Adopter(a *Allocation) func(pids []int) {
	if a == nil {
		return nil
	}
	return func(pids []int) {
		if step.scripted || step.HasParts() || !step.cancelled.Load() {
			a.orphans.adopt(pids)
		}
	}
}

// Sweeper returns what a script's launch tells of its last processes, if it has failed, or nil. An srun may have been killed inside the script.
func (step *Step) Sweeper(a *Allocation) func(pids []int) {
	if a == nil || !step.scripted {
		return nil
	}
	began := time.Now().Unix()
	return func(pids []int) {
		a.orphans.cancel(func(s listedStep) bool {
			// An older srun may live outside this process's container, where it cannot be seen.
			ofLaunch := s.began >= began-clocksApart && !slices.Contains(ownSteps, s.name) && !strings.HasSuffix(s.id, "."+os.Getenv("SLURM_STEP_ID"))
			return slices.Contains(pids, s.srun) || ofLaunch && proc.ID{PID: s.srun}.Ended()
		})
	}
}

// clocksApart is how many seconds the controller's clock may be behind this node's.
const clocksApart = 2

// AwaitOrphans reports whether Slurm was told in time to kill their steps.
func (a *Allocation) AwaitOrphans(ctx context.Context, limit time.Duration) bool {
	return a == nil || a.orphans.await(ctx, limit)
}

func newOrphans(job Job, log func(error)) *orphans {
	o := &orphans{job: job, log: log, cancelled: make(chan struct{})}
	o.ctx, o.giveUp = context.WithCancel(context.Background()) // a job that is aborted leaves some too
	close(o.cancelled)
	return o
}

// adopt has the steps of some killed processes cancelled. It does not wait, as the controller may be away.
func (o *orphans) adopt(pids []int) {
	if len(pids) > 0 {
		o.cancel(func(s listedStep) bool { return slices.Contains(pids, s.srun) })
	}
}

// listedStep is one whose srun was started on this machine.
type listedStep struct {
	id, name string
	srun     int
	began    int64 // in Unix seconds
}

func (o *orphans) cancel(orphaned func(listedStep) bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	earlier, done := o.cancelled, make(chan struct{})
	o.cancelled = done
	go func() {
		defer close(done)
		<-earlier
		for first := true; ; first = false {
			if err := cancelSteps(o.ctx, o.job, orphaned); err == nil || o.ctx.Err() != nil {
				return
			} else if first {
				o.log(err)
			}
			rpc.Sleep(o.ctx, waits.SlurmEvery)
		}
	}()
}

// await reports whether Slurm was told in time to kill the steps. Their end
// cannot be awaited: with a task on a silent node, that takes minutes.
func (o *orphans) await(ctx context.Context, limit time.Duration) bool {
	o.mu.Lock()
	cancelled := o.cancelled
	o.mu.Unlock()
	select {
	case <-cancelled:
		return true
	case <-ctx.Done():
	case <-time.After(limit):
	}
	return false
}

// close waits only briefly, since the steps end with the allocation anyway.
func (o *orphans) close() {
	o.await(o.ctx, waits.AskTimeout)
	o.giveUp()
}

// stepAndSrun leaves out the +N of a step's parts, which scancel refuses.
var stepAndSrun = regexp.MustCompile(`(?m)^StepId=(\S+\.\d+)\S* .* SrunHost:Pid=(\S+):(\d+)\b`)

// noSteps is how scontrol fails for a job that has none.
var noSteps = regexp.MustCompile(`Job step \S+ not found`)

// cancelSteps kills the job's steps that are orphaned. Without --all, Slurm shows none in a hidden partition.
func cancelSteps(ctx context.Context, job Job, orphaned func(listedStep) bool) error {
	here, err := os.Hostname()
	if err != nil {
		return err
	}
	for _, c := range job {
		out, err := command(ctx, "scontrol", "--local", "--all", "--oneliner", "show", "step", c.id)
		if err != nil && !noSteps.MatchString(err.Error()) {
			return err
		}
		for _, match := range stepAndSrun.FindAllStringSubmatch(out, -1) {
			pid, _ := strconv.Atoi(match[3])
			fields := fieldsOf("\n" + match[0])
			if topology.ShortHost(match[2]) == topology.ShortHost(here) && orphaned(listedStep{match[1], fields["Name"], pid, unixOf(fields["StartTime"])}) {
				// With no signal named, scancel would call the nodes itself, and wait for a dead one.
				if _, err := command(ctx, "scancel", "--quiet", "--signal=KILL", match[1]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
