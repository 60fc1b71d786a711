package slurm

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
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
	parts    []part
	hosts    []string // of each part's first rank
	scripted bool     // a script has the srun, and may exit with a status of its own
	firstTaskExit

	ids   []string // Slurm's, of its parts
	asked time.Time
	gone  bool
}

// NewStep is called for each launch.
func (a *Allocation) NewStep(scripted bool) *Step {
	if a == nil {
		return &Step{}
	}
	a.step = &Step{parts: a.parts, scripted: scripted}
	return a.step
}

// HasParts reports whether the srun has several.
func (step *Step) HasParts() bool { return len(step.parts) > 1 }

// Explain tells a step that Slurm did not make from a crash. With byTask, it replaces srun's failure by that of its first task to fail.
func (step *Step) Explain(e supervisor.Exit, byTask bool) supervisor.Exit {
	if _, ran := step.exit(); step.unstarted.Load() && !ran && !step.scripted {
		return supervisor.Exit{Failure: "srun got no answer from Slurm's controller", Code: -1, Unstarted: true}
	}
	if ownStatus := step.scripted && e.Code <= process.Signalled; ownStatus || !byTask {
		return e
	}
	// For a signal, srun's own status is the usual 128 and more, unless a later task's is in its place.
	if first, failed := step.exit(); failed && (first.Code != bySignal || e.Code <= process.Signalled) {
		return first
	}
	return e
}

// Unstick gives a job its exit once Slurm has ended every part of its step and its srun stays. In Slurm 22.05 each
// part joins the same thread of the PMIx plugin, so an srun of several may never exit although its tasks have.
func (step *Step) Unstick(ctx context.Context, j *process.Job, run *pb.RunStatus) {
	if j == nil || run == nil || !step.HasParts() {
		return
	}
	if (step.ids != nil) == (run.Connected > 0) || time.Since(step.asked) < waits.StuckAfter {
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
	step.asked = time.Now()
	if step.ids != nil {
		listed, err := userSteps(ctx)
		step.gone = err == nil && !slices.ContainsFunc(step.ids, func(id string) bool { _, is := listed[id]; return is })
		return
	}
	var ids []string
	for i, host := range step.hosts {
		listed, err := userSteps(ctx, "--nodelist="+host)
		if err != nil {
			return
		}
		ids = append(ids, step.parts[i].candidates(listed)...)
	}
	step.ids = ids
}

// candidates returns the steps on p's first node that may be p's. That is the newest with its program's name,
// since a launch that lost a node leaves an older one. If it has another name, it may be any.
func (p part) candidates(listed map[string]string) []string {
	ids := slices.SortedFunc(maps.Keys(listed), func(a, b string) int { return stepNumber(b) - stepNumber(a) })
	for _, id := range ids {
		if len(p.Command) > 0 && listed[id] == filepath.Base(p.Command[0]) {
			return []string{id}
		}
	}
	return ids
}

// userSteps returns the names of the job's steps by their IDs, without Slurm's and Kedge's own.
func userSteps(ctx context.Context, filters ...string) (map[string]string, error) {
	out, err := command(ctx, "squeue", append([]string{"--steps", "--all", "--noheader", "--format=%i %j", "--jobs=" + jobID()}, filters...)...)
	names := map[string]string{}
	for line := range strings.Lines(out) {
		if id, name, _ := strings.Cut(strings.TrimSpace(line), " "); stepNumber(id) >= 0 && !slices.Contains(ownSteps, name) {
			names[id] = name
		}
	}
	return names, err
}

// stepNumber returns the 3 of 12.3+1, or -1 for a step that has a name instead.
func stepNumber(id string) int {
	_, number, _ := strings.Cut(id, ".")
	number, _, _ = strings.Cut(number, "+")
	if n, err := strconv.Atoi(number); err == nil {
		return n
	}
	return -1
}
