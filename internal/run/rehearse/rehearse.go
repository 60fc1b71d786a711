// Package rehearse tests a job's restart. It runs the job unbroken, then again with a
// killed node, and compares what the two runs saved and wrote.
//
// Each run is a `kedge run` with a store of its own, in a copy of the working directory,
// and the kernel keeps it from writing elsewhere. The library does the timing: it keeps the
// first checkpoints of a run, and then waits to be killed (client/c/session/rehearsal.c).
package rehearse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/adapt/watched"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/run"
)

const (
	// usualKept is how many of its first checkpoints a job that runs to its end keeps.
	usualKept = 10
	maxKept   = 1000
	// lateKill is the checkpoint that a job first resumes from, if it has enough.
	lateKill = 5
)

// Config has a field for each flag of `kedge rehearse`, whose help describes them.
type Config struct {
	Command                         []string
	Compare, Ignore, AgentFlags     []string
	Watch                           watched.Patterns
	Ranks, ResumeRanks, Checkpoints int
	Spares                          int
	Launcher, Unconfined            bool
	UnconfinedModes                 bool
	Dir, Store                      string
	Say                             func(text string)
}

// Verdict is what a rehearsal found. Its value is the command's exit status.
type Verdict int

const (
	Exact           Verdict = 0
	BadRestart      Verdict = 20
	NotReproducible Verdict = 21
	Unproven        Verdict = 22
	JobFails                = Verdict(run.GaveUp)
)

// finding ends a rehearsal, as an error does.
type finding struct {
	verdict Verdict
	text    string
}

func (f *finding) Error() string {
	return map[Verdict]string{Exact: "EXACT", BadRestart: "BAD RESTART", NotReproducible: "NOT REPRODUCIBLE",
		Unproven: "NOTHING PROVEN", JobFails: "THE JOB FAILS"}[f.verdict] + ": " + f.text
}

func found(v Verdict, format string, args ...any) error {
	return &finding{v, fmt.Sprintf(format, args...)}
}

type rehearsal struct {
	Config
	*stage
	names    watched.Names
	input    *process.Input
	kedge    string
	slurm    bool
	confined []string // the words of the guard
	killed   *take    // once its node has been
	unbroken *take
	rest     leg      // of the job, after the kill
	noisy    []string // the outputs that differ even between unbroken runs

	stopUnproven  bool // the job asks for advice, but no resume from a stop was compared
	sparesResults bool // a bare resume does without only the files that the job itself would delete
}

// Run rehearses a job. Unless the restart is exact, it leaves the runs' files and logs for the user.
func Run(ctx context.Context, c Config) (Verdict, error) {
	r := &rehearsal{Config: c, input: process.NewInput(os.Stdin), slurm: os.Getenv("SLURM_JOB_ID") != ""}
	err := r.complete()
	if err == nil {
		err = checkBucket(ctx, c.Store)
	}
	if err == nil {
		r.stage, err = newStage(ctx, c.Dir, c.Watch.Files())
	}
	if err != nil {
		return 0, err
	}
	if !r.Unconfined {
		if r.confined, err = r.guard(ctx); err != nil {
			return 0, errors.Join(cmp.Or(ctx.Err(), err), os.RemoveAll(r.dir))
		}
	}
	var f *finding
	began := time.Now()
	if err = r.judge(ctx); ctx.Err() != nil {
		return 0, errors.Join(ctx.Err(), os.RemoveAll(r.dir))
	} else if !errors.As(err, &f) {
		return 0, errors.Join(err, r.tidy())
	}
	if f.verdict == Exact {
		r.Say("removing the runs' files and logs")
		r.Say(f.Error())
		return Exact, os.RemoveAll(r.dir)
	}
	r.Say(f.Error())
	// A watched program restores itself, at a moment that Kedge does not know.
	if f.verdict == BadRestart && len(r.Watch.Restart) == 0 && r.killed != nil {
		r.nameForgotten(ctx, r.killed, time.Since(began))
	}
	r.Say("each run's files and log are in " + r.dir)
	return f.verdict, r.tidy()
}

func (r *rehearsal) complete() (err error) {
	switch {
	case len(r.Command) == 0:
		return errcode.New(errcode.Invalid, "no command to rehearse; put it after --, as in: kedge rehearse -- mpirun -n 4 ./model")
	case min(r.Ranks, r.ResumeRanks, r.Spares) < 0:
		return errcode.New(errcode.Invalid, "--ranks, --resume-ranks and --spares cannot be negative")
	case r.Checkpoints != 0 && (r.Checkpoints < 2 || r.Checkpoints > maxKept):
		return errcode.New(errcode.Invalid, "--checkpoints must be from 2 to %d: one to resume from, and one or more to compare", maxKept)
	case !r.slurm && filepath.Base(r.Command[0]) == "srun":
		return errcode.New(errcode.Invalid, "srun needs an allocation here; rehearse in sbatch or salloc")
	}
	for _, pattern := range slices.Concat(r.Compare, r.Watch.Files()) {
		if !filepath.IsLocal(pattern) {
			return errcode.New(errcode.Invalid, "%q may be one of your real files; a rehearsal takes only relative paths inside the working directory", pattern)
		}
	}
	for _, pattern := range slices.Concat(r.Compare, r.Ignore) {
		if _, err := filepath.Match(pattern, ""); err != nil {
			return errcode.New(errcode.Invalid, "%q: %w", pattern, err)
		}
	}
	if _, err := mpi.Uncounted(r.Command); err != nil && r.ResumeRanks != 0 {
		return errcode.New(errcode.Invalid, "--resume-ranks: %w", err)
	}
	if !r.Unconfined {
		if err := CanConfine(); err != nil {
			return err
		}
	}
	if r.kedge, err = os.Executable(); err != nil {
		return err
	}
	r.names, err = r.Watch.Names()
	return err
}

// judge always ends with an error, which is a finding if the rehearsal came to one.
func (r *rehearsal) judge(ctx context.Context) error {
	whole := leg{kept: cmp.Or(r.Checkpoints, usualKept), held: r.Checkpoints > 0}
	if whole.held && len(r.Watch.Restart) == 0 {
		whole.end = flush
	}
	unbroken, err := r.take(ctx, "unbroken", whole)
	if err != nil {
		return err
	}
	if r.unbroken = unbroken; len(unbroken.checkpoints) == 1 { // too few for any other kill
		if err := r.tryStart(ctx, whole); err != nil {
			return err
		}
	}
	if err := r.usable(unbroken); err != nil {
		return err
	}
	kills := r.kills(unbroken)
	c, resumed, err := r.try(ctx, "resumed", whole, kills[0], true)
	if err != nil {
		return err
	}
	verdict := r.approve(c, unbroken, resumed)
	f, _ := errors.AsType[*finding](verdict)
	if f.verdict != Exact {
		return verdict
	} else if len(kills) > 1 {
		first := resumed
		if c, resumed, err = r.try(ctx, "resumed-2", whole, kills[1], false); err != nil {
			return err
		}
		resumed.notFirst = resumed.notFirst || first.notFirst // one resume shows that a job does not start over
		if why := r.lacking(c, resumed); why != "" {
			return found(Unproven, "%s", why)
		}
		r.Say(fmt.Sprintf("a resume from step %d agrees too", resumed.from))
	}
	if err := r.tryRecall(ctx, whole, kills[0]); err != nil {
		return err
	}
	if err := r.tryStop(ctx, whole); err != nil {
		return err
	}
	if r.stopUnproven {
		f.text += ". A resume from a stop is not proven"
	}
	return cmp.Or(r.tryStart(ctx, whole), verdict)
}

const startAdvice = "Its --start-from may be false: bring a starting set before `kedge run`, and not in the job's script, and name it there"

// tryStart kills a watched job before its first save, and returns no error if it then agrees with the unbroken run.
// Kedge moves aside a set that came during the killed launch, which it cannot tell from the model's own.
// A fixed name needs no such kill, since a file that is renamed to it is saved at once.
func (r *rehearsal) tryStart(ctx context.Context, whole leg) error {
	if len(r.Watch.Restart) == 0 || !r.names.Labelled() {
		return nil
	}
	again, err := r.take(ctx, "restarted", leg{held: true}, whole)
	if err != nil {
		return err
	}
	c, err := r.compare(r.unbroken, again)
	switch {
	case err != nil:
		return err
	case len(c.differences) > 0:
		if err := r.blame(ctx, whole, again, &c); err != nil {
			return err
		}
	case len(c.checkpoints) == 0 && len(c.outputs) == 0:
		return found(Unproven, "after a kill before its first save, the job has no checkpoint or named file in common with the unbroken run. %s", startAdvice)
	}
	r.Say("a start after a kill before the first save agrees too")
	return nil
}

// kills returns the legs that end in a kill. They keep two checkpoints in a row, of which at most one can end a cycle, as of a five-day mean.
func (r *rehearsal) kills(unbroken *take) []leg {
	all := unbroken.checkpoints
	first := leg{kept: min((len(all)+1)/2, lateKill), held: true}
	second := leg{kept: first.kept - 1, held: true}
	if len(r.Watch.Restart) == 0 {
		second.end = feint
	}
	if second.kept == 0 || all[second.kept-1].step == 0 {
		second.kept += 2
	}
	if second.kept >= len(all) {
		return []leg{first}
	}
	return []leg{first, second}
}

// try resumes the job after a kill, and returns no error if it then agrees with the unbroken run.
func (r *rehearsal) try(ctx context.Context, name string, whole, killed leg, bare bool) (c comparison, resumed *take, err error) {
	r.rest = leg{kept: whole.kept - killed.kept, held: whole.held, end: whole.end, ranks: r.ResumeRanks, bare: bare}
	if resumed, err = r.take(ctx, name, killed, r.rest); err == nil {
		c, err = r.compare(r.unbroken, resumed)
	}
	f, _ := errors.AsType[*finding](err)
	if (len(c.differences) > 0 || f != nil && f.verdict == BadRestart) && r.missedOnlyResults(resumed, c) {
		r.Say(fmt.Sprintf("the job went on without %s, but may need that later, as a result; another resume will have it", some(resumed.withheld)))
		r.sparesResults = true
		return r.try(ctx, name+"-with-results", whole, killed, bare)
	}
	if err == nil && len(c.differences) > 0 {
		err = r.blame(ctx, whole, resumed, &c)
	}
	return c, resumed, err
}

// blame finds the cause of a difference. It returns nil, and a new comparison, if it lay only in when the runs took their last checkpoints.
func (r *rehearsal) blame(ctx context.Context, whole leg, resumed *take, c *comparison) (err error) {
	unbroken := r.unbroken
	r.Say(c.String() + "; another unbroken run will tell whether the restart is the cause")
	if err := r.control(ctx, "again", whole, unbroken, c, "two unbroken runs differ, so no restart can be judged",
		"Look for a seed, a sum in varying order, or memory that is read before it is set, which MALLOC_PERTURB_=255 may steady. "+
			"Leave out only what may differ, such as a timer or a file with a date in it, with --ignore"); err != nil {
		return err
	}
	if unbroken.endVaries {
		if *c, err = r.compare(unbroken, resumed); err != nil || len(c.differences) == 0 {
			return err
		}
	}
	if resumed.begunAgain {
		return found(BadRestart, "after a kill before its first save, %s. %s", c, startAdvice)
	}
	if whole.ranks = r.ResumeRanks; whole.ranks != 0 {
		if err := r.control(ctx, "other-ranks", whole, unbroken, c, "unbroken runs on the two numbers of ranks differ",
			"A sum over the ranks is the usual cause. Rehearse without --resume-ranks"); err != nil {
			return err
		}
	}
	return found(BadRestart, "after a resume from step %d, %s. Unbroken runs agree, so the job depends on something that its checkpoints lack%s", resumed.from, c, resumed.withheldAdvice())
}

// usable refuses an unbroken run with which no restart could be compared.
func (r *rehearsal) usable(t *take) error {
	switch {
	case len(t.checkpoints) == 0:
		return found(Unproven, "the job saved no checkpoint. It must call Kedge, SCR or VeloC, or write the files that --watch names")
	case len(t.checkpoints) == 1:
		return found(Unproven, "the job saved only one checkpoint, and a rehearsal kills it between two. Have it checkpoint more often")
	case r.ResumeRanks != 0 && !t.portable:
		return found(Unproven, "the job cannot resume on another number of ranks: each region must be a block of a global array, or the same on every rank")
	}
	for _, pattern := range r.Compare {
		if !slices.ContainsFunc(t.written, func(path string) bool { return matches([]string{pattern}, path) }) {
			return found(Unproven, "the job wrote no file that matches %q. It wrote %s", pattern, some(t.written))
		}
	}
	return nil
}

// control runs the job unbroken once more, and returns nil if it agrees with unbroken where the resumed run did not.
// It takes files that never agree out of suspect, so that a log with times in it does not hide a bad restart.
func (r *rehearsal) control(ctx context.Context, name string, l leg, unbroken *take, suspect *comparison, cause, advice string) error {
	again, err := r.take(ctx, name, l)
	if err != nil {
		return err
	}
	unbroken.endVaries = unbroken.endVaries || l.ranks == 0 && again.end() != unbroken.end()
	c, err := r.compare(unbroken, again)
	switch first := suspect.differences[0]; {
	case err != nil:
		return err
	case len(c.differences) > 0:
		noisy := c.differing()
		rest := comparison{differences: slices.DeleteFunc(slices.Clone(suspect.differences), func(d difference) bool { return slices.Contains(noisy, d.what) })}
		if len(rest.differences) > 0 && c.settles(rest.differences[0]) {
			r.Say("these differ even between unbroken runs; if they may, leave them out with --ignore: " + some(noisy))
			suspect.differences, r.noisy = rest.differences, append(r.noisy, noisy...)
			return nil
		} else if len(rest.differences) > 0 {
			r.Say("these differ only in the resumed run, so look at them too: " + some(rest.differing()))
		}
		return found(NotReproducible, "%s: %s. %s", cause, c, advice)
	case first.at != "" && !slices.Contains(c.checkpoints, first.at):
		return found(Unproven, "%s, but the last run has no checkpoint there to settle why. Have the job checkpoint at fixed steps", suspect)
	}
	return nil
}

func (r *rehearsal) approve(c comparison, unbroken, resumed *take) error {
	if was, is := lastWords(unbroken.log), lastWords(resumed.log); was != is && !resumed.stopped {
		r.Say(fmt.Sprintf("what the job prints is not judged, but its last line is %.200q unbroken, and %.200q resumed", was, is))
	}
	if why := r.lacking(c, resumed); why != "" {
		return found(Unproven, "%s", why)
	}
	text := health.Count(len(c.checkpoints), "later checkpoint")
	if len(c.checkpoints) > 0 {
		text += ", up to " + c.checkpoints[len(c.checkpoints)-1] + ","
	}
	if text += " and " + health.Count(len(c.outputs), "named file"); c.others > 0 {
		text += ", and in " + health.Count(c.others, "other file")
	}
	if len(c.uneven) > 0 {
		text += ". These were compared only as far as both runs got: " + some(c.uneven)
	}
	if kept := slices.DeleteFunc(slices.Clone(c.due), func(path string) bool { return !r.outlasts(resumed, path) }); len(kept) > 0 {
		text += ". The resumed job did not write these, which no crash can lose: " + some(kept)
	}
	return found(Exact, "after a resume from step %d, the job equals the unbroken run in %s", resumed.from, text)
}

// some lists the first few names.
func some(names []string) string {
	const most = 5
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}
