package run

import (
	"context"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/reach"
	"halyard.example/kedge/internal/run/windup"
)

// errTaken refuses a cluster whose agents would end with another supervisor.
var errTaken = errcode.New(errcode.Denied, "another `kedge run` has a job on this store; stop it with `kedge halt`, or give this one a store of its own, or other nodes and --take-over")

// awaitWindUp reports whether the agents of another `kedge run` have left. It returns false as soon as that shows a sign of life.
func awaitWindUp(ctx context.Context, r *runner) bool {
	var headway facts.Headway
	for began, heard, told := time.Now(), time.Now(), false; len(r.signalsSoFar()) == 0 && rpc.Sleep(ctx, waits.PollEvery); {
		status := peek(ctx, r.Store)
		if status == nil {
			if time.Since(heard) > timing.StoreRead || knockAtVoters(ctx, r.Store) == operator.Refusing {
				return true
			}
			continue
		}
		heard = time.Now()
		headway.Update(time.Now(), status)
		unheard := time.Duration(status.UnsupervisedMs) * time.Millisecond
		lives := status.Supervised && unheard < time.Since(began)
		if lives || strings.HasPrefix(status.Allocation, "slurm-") || headway.Still(time.Now(), began) > max(r.NodeWait, 2*waits.StillLimit) {
			return false
		}
		if !status.Supervised && !told {
			told = true
			r.emit(Event{Kind: "wait", Text: "the last `kedge run` of this job has gone, so waiting for its agents to end its ranks, drain and leave"})
		}
		if windup.IsAbandoned(status) && status.TooFewNodes && status.HaltUnixMs == 0 { // to run the job again is the user's word too
			limited, cancel := context.WithTimeout(ctx, waits.AskTimeout)
			_ = reach.Ask(limited, r.Store, &pb.Command{Verb: pb.Command_HALT}) // it is repeated until the status shows it
			cancel()
		}
		rpc.Sleep(ctx, waits.HedgeEvery+time.Duration(len(status.Nodes))*waits.PollPerNode)
	}
	return false
}
