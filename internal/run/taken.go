package run

import (
	"context"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/run/windup"
)

// errTaken refuses a cluster whose agents would end with another supervisor.
var errTaken = errcode.New(errcode.Denied, "another `kedge run` has a job on this store; stop it with `kedge halt`, or give this one a store of its own, or other nodes and --take-over")

// holder is what has become of another `kedge run` that has the job.
type holder int

const (
	holderRuns holder = iota
	holderEnding
	holderGone   // with its agents
	holderErrand // so nothing goes on with the job
)

// awaitWindUp waits for one that has died or been told to stop, for as long as its agents get on. It returns as soon as that one shows that it goes on.
func awaitWindUp(ctx context.Context, r *runner) holder {
	var headway facts.Headway
	said, ended, state := "", "", holderRuns
	for began, heard := time.Now(), time.Now(); len(r.signalsSoFar()) == 0 && rpc.Sleep(ctx, waits.PollEvery); {
		status := peek(ctx, r.Store)
		if status == nil {
			if time.Since(heard) > timing.StoreRead || knockAtVoters(ctx, r.Store) == operator.Refusing {
				return holderGone
			}
			continue
		}
		heard = time.Now()
		headway.Update(time.Now(), status)
		unheard := time.Duration(status.UnsupervisedMs) * time.Millisecond
		lives, limit, wait := status.Supervised && unheard < time.Since(began), max(r.NodeWait, 2*waits.StillLimit), ""
		switch {
		case status.Supervised && status.Errand && !r.isErrand() && !facts.IsStopping(status) && (lives || state == holderErrand):
			if state, wait = holderErrand, "an operator's command has the job's store, so waiting for it"; !r.job().Queues() || time.Since(began) > r.NodeWait {
				return state
			}
		case facts.IsStopping(status):
			state, limit, wait = holderEnding, max(limit, r.StopWait), "the last `kedge run` of this job is stopping, so waiting for its last drain"
		case slurm.JobOf(status.Allocation) != "" && r.inSlurm() && (status.Allocation == ended || !mayRun(ctx, status.Allocation)):
			state, ended, wait = holderEnding, status.Allocation, "Slurm has ended "+status.Allocation+", so waiting for its last agents to leave"
		case lives || slurm.JobOf(status.Allocation) != "" && !status.Errand: // whose guards stand in for a `kedge run` that is lost
			return holderRuns
		case !status.Supervised:
			state, wait = holderEnding, "the last `kedge run` of this job has gone, so waiting for its agents to end its ranks, drain and leave"
		}
		if headway.Still(time.Now(), began) > limit || !r.Deadline.IsZero() && time.Now().After(r.Deadline) {
			break
		} else if wait != "" && wait != said {
			said = wait
			r.emit(Event{Kind: "wait", Text: wait})
		}
		hindered := status.TooFewNodes || headway.Still(time.Now(), began) > waits.StillLimit
		if windup.IsAbandoned(status) && hindered && status.HaltUnixMs == 0 && ended == "" { // to run the job again is the user's word too
			limited, cancel := context.WithTimeout(ctx, waits.AskTimeout)
			_ = reach.Ask(limited, r.Store, &pb.Command{Verb: pb.Command_HALT}) // it is repeated until the status shows it
			cancel()
		}
		rpc.Sleep(ctx, waits.HedgeEvery+time.Duration(len(status.Nodes))*waits.PollPerNode)
	}
	return state
}

func mayRun(ctx context.Context, allocation string) bool {
	ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
	defer cancel()
	return slurm.MayRun(ctx, allocation)
}

// goesOnWithout reports whether a job whose start was refused is known to go on. Another `kedge run` may have it. Or a job's script has been
// run by hand, while the Slurm job that last had it waits in the queue.
func goesOnWithout(ctx context.Context, c *Config) bool {
	job := *c
	if job.Store, _ = jobsStore(c); job.Store == "" || c.isErrand() || c.Notify == "" && !c.Requeue && !c.Chain {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, waits.PostTimeout)
	defer cancel()
	if isSupervised(ctx, &job) {
		status := peek(ctx, job.Store)
		return !facts.IsStopping(status) && !status.GetErrand()
	} else if slurm.Inside() || !c.Requeue && !c.Chain {
		return false
	}
	entry, _ := lastEntry(ctx, job.Store) // what is not known is told
	return slurm.IsQueued(ctx, entry.GetAllocation())
}
