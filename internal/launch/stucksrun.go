package launch

import (
	"context"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

// ownStep follows the step of an srun of several parts. In Slurm 22.05 each part joins
// the same thread of the PMIx plugin, so that srun may never exit although its tasks have.
type ownStep struct {
	number int // in the job
	known  bool
	asked  time.Time
	gone   bool
}

// unstick gives a job its exit once Slurm has ended its step and its srun stays.
func (s *site) unstick(ctx context.Context, j *job, run *pb.RunStatus) {
	if j == nil || run == nil || s.launcher != srun || len(s.parts) < 2 || s.watching() {
		return
	}
	step := &j.step
	if step.known == (run.Connected > 0) || time.Since(step.asked) < stuckAfter {
		return
	}
	if step.gone {
		e, failed := j.task.exit()
		if !failed && run.Failed {
			e = exit{failure: "a task of srun failed"}
		} else if !failed {
			e = exit{}
		}
		j.finish(e)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	out, err := slurmCommand(ctx, "squeue", "--steps", "--noheader", "--format=%i %j", "--jobs="+slurmJob())
	if step.asked = time.Now(); err != nil {
		return
	}
	// A launch that lost a node leaves an older step of the same name.
	newest := -1
	for line := range strings.Lines(out) {
		id, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		_, number, _ := strings.Cut(id, ".")
		number, _, _ = strings.Cut(number, "+")
		if n, err := strconv.Atoi(number); err == nil && len(s.parts[0].command) > 0 && name == filepath.Base(s.parts[0].command[0]) {
			newest = max(newest, n)
		}
	}
	if step.known {
		step.gone = newest < step.number
	} else {
		step.number, step.known = newest, true
	}
}
