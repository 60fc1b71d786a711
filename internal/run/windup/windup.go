// Package windup runs in an agent, and decides when that ends: at the word of `kedge run`, or once the job can spare it.
//
// Outside Slurm, nothing ends a job whose `kedge run` is lost, so its agents do. Each ends its own node's ranks, the
// leader's has the job drained, and all then leave. They hear in their orders when to do so, and only the leader's asks anything.
package windup

import (
	"context"
	"time"

	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
)

// Agent is the one that this process runs.
type Agent struct {
	Store, Name string
	Launches    string // how the names of the launches of its `kedge run` begin
	Notify      string // the command that is to hear that `kedge run` is lost
	Diskless    bool
	Departure   *cluster.Departure
	Terminated  <-chan struct{} // closed at a SIGTERM from Slurm; nil outside it
}

// AwaitIdle is for an agent that is to end, and has no `kedge run` to say when. It returns once the job has no ranks and nothing to drain.
func (a Agent) AwaitIdle(ctx context.Context) { a.windUp(ctx, func() cause { return signalled }) }

// windUp reports whether the agent is to end. It returns false as soon as there is no cause.
func (a Agent) windUp(ctx context.Context, cause func() cause) bool {
	d := decider{diskless: a.Diskless, notifies: a.Notify != ""}
	drain := lastDrain{store: a.Store}
	defer drain.stop()
	for last := time.Now(); ; {
		why, heard := cause(), a.Departure.Heard()
		if why == none {
			a.Departure.Ask(nil)
			return false
		}
		elapsed := min(time.Since(last), 2*waits.LookEvery) // the rest was a pause of this process, and shows nothing
		last = time.Now()
		if d.unled > waits.StillLimit/2 && (a.Diskless || why == signalled) && !reach.StoreAnswers(ctx, a.Store) { // no leader can be found without it
			d.unled = 0
		}
		ends := d.take(why, heard, elapsed)
		word := d.word
		unattended := d.abandoned || why != signalled && word.GetLauncher() == pb.WindUp_SILENT
		if d.abandoned && word.GetWork() != pb.WindUp_LAST_SAVE || ends && unattended { // ranks that have yet to open Kedge are not counted
			process.EndLaunches(a.Launches)
		}
		leads := word.GetLeader() == a.Name
		if ends {
			if leads && unattended {
				a.tell(word.DurableStep)
			}
			return true
		}
		if leads && (d.abandoned && word.Work != pb.WindUp_LAST_SAVE || why == cut && !hasRanks(word)) {
			drain.start(ctx)
		} else {
			drain.stop()
		}
		stuck, forgone := drain.standing()
		a.Departure.Ask(&pb.Leaving{RopeLost: why != signalled, Abandoned: d.abandoned, Stuck: stuck, Forgone: forgone})
		select {
		case <-ctx.Done():
			return true
		case <-a.Departure.Answered():
		case <-time.After(waits.LookEvery):
		}
	}
}

// IsAbandoned reports whether a leader has had no question from `kedge run` for so long that its agents may end the job.
func IsAbandoned(status *pb.Status) bool {
	return status.GetUnsupervisedMs() > timing.LauncherLost.Milliseconds()
}
