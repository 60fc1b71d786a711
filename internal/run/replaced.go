package run

import (
	"context"
	"os"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/leftovers"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
)

// errReplaced ends a supervisor that was frozen or cut off while the job went on without it.
var errReplaced = errcode.New(errcode.Replaced, "the job has gone on in another allocation, and this `kedge run` leaves it alone")

// status asks the leader, which the store may lead to in any allocation. Whatever
// this process did under a successor's would be done to that job, so it ends.
func (r *runner) status(ctx context.Context) (*pb.Status, error) {
	status, err := r.poller.status(ctx)
	if r.AsKeepers && facts.Donates(status, r.site.allocation) { // they run no model, and their copies are still wanted
		return nil, errHeirWaits
	} else if r.tenure.endedBy(status, r.site.allocation) {
		r.withdraw()
		return nil, errReplaced
	}
	return status, err
}

// tenure is the last epoch that a supervisor has seen its own allocation lead, or 0.
type tenure uint64

// endedBy notes a status, and reports whether it comes from another allocation that has taken over since.
func (t *tenure) endedBy(status *pb.Status, own string) bool {
	leader := facts.LeaderOf(status)
	if leader.GetIncarnation() == 0 || own == "" {
		return false
	} else if leader.Allocation == own {
		*t = max(*t, tenure(status.Epoch))
	}
	return *t > 0 && tenure(status.Epoch) > *t
}

// endIfRequeued is for when no leader can tell. Any step that this process started would land in the job's next allocation.
func (r *runner) endIfRequeued(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
	defer cancel()
	if slurm.WasRequeued(ctx) { // no answer changes nothing
		r.withdraw()
	}
}

// withdraw ends this supervisor. Slurm numbers a requeued job's steps from 0 again, so an srun that
// was asked to end would cancel its namesake in the next allocation. All are killed at once instead.
func (r *runner) withdraw() {
	if r.inSlurm() {
		leftovers.End(func(p leftovers.Process) bool { return p.Parent == os.Getpid() }, 0)
	}
	r.abort(errReplaced)
}
