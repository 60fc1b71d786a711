package slurm

import (
	"context"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// Step follows one launch's srun, whose own exit may mislead or never come. It reads srun's standard error.
type Step struct {
	parts []part
	host  string // of its first rank
	firstTaskExit

	number int // in the job
	known  bool
	asked  time.Time
	gone   bool
}

// NewStep is called for each launch.
func (a *Allocation) NewStep() *Step {
	if a == nil {
		return &Step{}
	}
	a.step = &Step{parts: a.parts}
	return a.step
}

// HasParts reports whether the srun has several.
func (step *Step) HasParts() bool { return len(step.parts) > 1 }

// Explain replaces srun's failure by that of its first task to fail.
func (step *Step) Explain(e supervisor.Exit) supervisor.Exit {
	// For a signal, srun's own status is the usual 128 and more, unless a later task's is in its place.
	if first, failed := step.exit(); failed && (first.Code != bySignal || e.Code <= process.Signalled) {
		return first
	}
	return e
}

// Unstick gives a job its exit once Slurm has ended its step and its srun stays. In Slurm 22.05 each
// part joins the same thread of the PMIx plugin, so an srun of several may never exit although its tasks have.
func (step *Step) Unstick(ctx context.Context, j *process.Job, run *pb.RunStatus) {
	if j == nil || run == nil || !step.HasParts() {
		return
	}
	if step.known == (run.Connected > 0) || time.Since(step.asked) < waits.StuckAfter {
		return
	}
	if step.gone {
		e, failed := step.exit()
		if !failed && run.Failed {
			e = supervisor.Exit{Failure: "a task of srun failed"}
		} else if !failed {
			e = supervisor.Exit{}
		}
		j.Finish(e)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
	defer cancel()
	// Other runs in the job may have steps of the same name.
	out, err := command(ctx, "squeue", "--steps", "--noheader", "--format=%i %j", "--jobs="+jobID(), "--nodelist="+step.host)
	if step.asked = time.Now(); err != nil {
		return
	}
	// A launch that lost a node leaves an older step of the same name.
	newest := -1
	for line := range strings.Lines(out) {
		id, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		_, number, _ := strings.Cut(id, ".")
		number, _, _ = strings.Cut(number, "+")
		if n, err := strconv.Atoi(number); err == nil && len(step.parts[0].Command) > 0 && name == filepath.Base(step.parts[0].Command[0]) {
			newest = max(newest, n)
		}
	}
	if step.known {
		step.gone = newest < step.number
	} else {
		step.number, step.known = newest, true
	}
}
