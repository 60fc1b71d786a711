package rehearse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/run"
	"halyard.example/kedge/internal/store"
)

const (
	cueEvery = 20 * time.Millisecond
	// flushPatience is how long the ranks that have stopped wait for another.
	flushPatience = 30 * time.Second
)

var denial = regexp.MustCompile(`(?i).{0,200}(permission denied|read-only file system).{0,200}`)

// take is one run of the job from its beginning, and what it left.
type take struct {
	dir, log    string
	resumed     bool
	begunAgain  bool // after a kill before its first save
	stopped     bool // before the job's end
	flushed     bool // all of its ranks were stopped at one call, with empty buffers
	portable    bool
	endVaries   bool         // another unbroken run had another last checkpoint, as with ones taken by the clock
	checkpoints []checkpoint // after from
	written     []string
	changed     map[string]time.Time // when each of those last was
	protected   []string             // outputs that the program has named to Kedge
	setUps      setUps
	asksAdvice  bool     // between its checkpoints, so it can be told to stop
	withheld    []string // the files that its resume had to do without
	resume
}

func (r *rehearsal) newTake(name string) *take {
	return &take{dir: filepath.Join(r.dir, name), log: filepath.Join(r.dir, name+".log")}
}

// end says when the take's last checkpoint was.
func (t *take) end() string {
	if len(t.checkpoints) == 0 {
		return "the resume"
	}
	return t.checkpoints[len(t.checkpoints)-1].at
}

// outran reports whether the take was stopped beyond the checkpoint at which the other came to its own end.
func (t *take) outran(other *take) bool {
	return t.stopped && !other.stopped && !t.endVaries && !other.endVaries && t.end() != other.end() &&
		slices.ContainsFunc(t.checkpoints, func(k checkpoint) bool { return k.at != "" && k.at == other.end() })
}

// The ways in which a held leg's ranks can come to their end. client/c/session/rehearsal.c has them all.
const (
	feint = "feint" // the next call returns unsaved, and they stop at the one after it
	flush = "flush" // they empty their buffers first, so that their files' lengths can be compared
	stop  = "stop"  // they are advised to stop soon after their first checkpoint, and are held only if they go on
)

// leg is one `kedge run` of a take.
type leg struct {
	kept  int    // of its first checkpoints; 0 only for a watched job that is held
	held  bool   // it is ended at its next checkpoint call
	end   string // with held: feint, flush, stop, or "" for none
	ranks int    // 0: the job's own number
	env   []string
	// bare resumes as a campaign may have to: after the loss of a node, and with no file of its set that the checkpoint lacks.
	bare bool
	// unadvised has no checkpoint advised at the first call for advice that follows its first one.
	unadvised bool
	// crashAfter has the ranks of its first launch crash after so many checkpoints. The other fields are then for the relaunch.
	crashAfter int
}

// venue is the nodes and the store of one take.
type venue struct {
	store, temporary string
	flags, env       []string                    // of `kedge run`
	kill             func(context.Context) error // the node that has rank 0
	wipe             func(context.Context) error // its TMPDIR, once the job has ended
}

// take runs the job in a new copy of the working directory. A node is killed between its legs.
func (r *rehearsal) take(ctx context.Context, name string, legs ...leg) (*take, error) {
	t := r.newTake(name)
	err := r.fresh(ctx)
	if err != nil {
		return nil, err
	}
	extent := "to its end"
	if r.Checkpoints > 0 {
		extent = "for " + health.Count(r.Checkpoints, "checkpoint")
	}
	if len(legs) > 1 {
		extent = fmt.Sprintf("with a node killed just before checkpoint %d", legs[0].kept+1)
	}
	if legs[0].crashAfter > 0 {
		extent = fmt.Sprintf("with a crash just before checkpoint %d, and a relaunch", legs[0].crashAfter+1)
	}
	if legs[0].end == feint {
		extent = fmt.Sprintf("with a node killed before checkpoint %d is saved", legs[0].kept+1)
	}
	if legs[0].end == stop {
		extent = "with a stop between two checkpoints"
	}
	if legs[0].unadvised {
		extent = "with one checkpoint fewer advised, to see whether its steps only count them"
	}
	r.Say(fmt.Sprintf("running the job %s; its log is %s", extent, t.log))
	err = r.atVenue(ctx, name, func(v venue) error {
		for i, l := range legs {
			if err := r.runLeg(ctx, v, t, l, i+1 < len(legs)); err != nil {
				return err
			}
		}
		return r.read(ctx, v.store, t)
	})
	if err = errors.Join(err, os.Rename(r.work, t.dir)); err == nil {
		t.changed, err = r.written(t.dir)
		t.written = slices.Sorted(maps.Keys(t.changed))
	}
	if strays := slices.DeleteFunc(r.takeStrays(), r.ignores); err == nil && len(strays) > 0 {
		err = found(Unproven, "the job wrote %s, and only its working directory is compared. Rehearse it from a directory that holds all of its results", some(strays))
	}
	return t, err
}

// atVenue gives work nodes and a store of its own.
func (r *rehearsal) atVenue(ctx context.Context, name string, work func(venue) error) error {
	return r.withBucket(ctx, name, func(bucket string) error {
		if r.slurm {
			return r.inSlurm(name, bucket, work)
		}
		return r.onThisMachine(ctx, bucket, work)
	})
}

// onThisMachine runs work on a local cluster: one node for the ranks, and two that outlive it.
func (r *rehearsal) onThisMachine(ctx context.Context, bucket string, work func(venue) error) error {
	dir, err := local.TempDir("")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, err := local.Up(ctx, local.Config{Dir: dir, Nodes: 3, PlainStore: true, Store: bucket, Attached: true})
	if err != nil {
		return err
	}
	v := venue{store: c.Store(), temporary: c.Dir(), flags: []string{"--dir", c.Dir(), "--spares", "2"}}
	v.kill = func(context.Context) error { return c.Wipe(local.NodeName(0)) }
	scratch := filepath.Join(c.Dir(), "scratch")
	v.env = []string{"TMPDIR=" + scratch}
	v.wipe = func(context.Context) error { return errors.Join(os.RemoveAll(scratch), os.Mkdir(scratch, 0o700)) }
	if err = v.wipe(ctx); err == nil {
		err = work(v)
	}
	return errors.Join(err, c.Down())
}

// launch runs a `kedge run` to its end, or stops it once cued is true. It then calls kill, unless that is nil.
func (r *rehearsal) launch(ctx context.Context, cmd *exec.Cmd, logPath string, cued func() bool, kill func(context.Context) error) (stopped bool, err error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return false, err
	}
	defer log.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	stdin, started, err := r.input.Open(fail)
	if err != nil {
		return false, err
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, log, log
	// A child gets its parent-death signal when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err = cmd.Start()
	if started(); err != nil {
		return false, err
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = cmd.Wait() // ProcessState says how
	}()
	if stopped = awaitCue(ctx, cued, exited); stopped || ctx.Err() != nil {
		// The first signal keeps it from relaunching the job, and the others end it at once. Two of a kind could merge.
		_ = cmd.Process.Signal(syscall.SIGTERM)
		if kill != nil && stopped {
			if err = kill(ctx); err != nil {
				err = fmt.Errorf("kill a node: %w", err)
			}
		}
		_, _ = cmd.Process.Signal(syscall.SIGINT), cmd.Process.Signal(syscall.SIGUSR1)
	}
	<-exited
	return stopped, cmp.Or(context.Cause(ctx), err)
}

func (r *rehearsal) runLeg(ctx context.Context, v venue, t *take, l leg, kill bool) (err error) {
	cue := fmt.Sprint(t.dir, ".cue-", t.resumed)
	defer os.Remove(cue)
	crashCue := t.dir + ".cue-crash"
	defer os.Remove(crashCue)
	defer os.Remove(crashCue + ".go")
	defer os.Remove(t.setUpsFile())
	l.env = append(slices.Clip(l.env), "KEDGE_REHEARSAL_SET_UPS="+t.setUpsFile())
	if l.crashAfter > 0 {
		l.env = append(l.env, fmt.Sprint("KEDGE_REHEARSAL_CRASH_AFTER=", l.crashAfter), "KEDGE_REHEARSAL_CRASH_CUE="+crashCue)
	}
	if l.unadvised {
		l.env = append(l.env, "KEDGE_REHEARSAL_UNADVISED=1")
	}
	adviceCue := t.dir + ".cue-advice"
	defer os.Remove(adviceCue)
	l.env = append(l.env, "KEDGE_REHEARSAL_ADVICE_CUE="+adviceCue)
	if kill && len(r.Watch.Restart) == 0 {
		if err := os.Mkdir(t.datesDir(), 0o700); err != nil {
			return err
		}
		defer os.RemoveAll(t.datesDir())
		l.env = append(l.env, "KEDGE_REHEARSAL_DATES="+t.datesDir())
	}
	if l.bare {
		defer func() { err = cmp.Or(err, r.giveBack(t)) }()
		if err := errors.Join(r.withhold(t), with(v.store, func(st store.Store) error { return jobstate.NoteStrays(ctx, st) })); err != nil {
			return err
		}
	}
	cmd := r.command(v, l, cue)
	if !kill {
		v.kill = nil
	}
	var uncrashed error
	warn := sync.OnceFunc(func() { _ = cmd.Process.Signal(syscall.SIGUSR1) }) // it may have ended
	cued := func() bool {
		if l.end == stop && exists(adviceCue) {
			warn()
		}
		uncrashed = r.crashAtCue(ctx, v, t, l, crashCue)
		return uncrashed != nil || l.cued(cue)
	}
	if t.stopped, err = r.launch(ctx, cmd, t.log, cued, v.kill); err != nil || uncrashed != nil {
		return cmp.Or(err, uncrashed)
	}
	t.flushed, t.setUps, t.asksAdvice = allFlushed(cue), t.readSetUps(), exists(adviceCue)
	if failure := judgeCrash(t, cmd.ProcessState.ExitCode()); l.crashAfter > 0 && failure != nil {
		r.showTail(t.log, t.logged)
		return failure
	}
	switch status := cmd.ProcessState.ExitCode(); {
	case l.end == stop && (t.stopped || status == 0):
		return errGoesOn
	case l.end == stop && status == int(run.Stopped):
		return r.noteResume(ctx, v.store, t, l.kept, "stopped the job")
	case l.end == stop && status == int(run.GaveUp):
		r.showTail(t.log, t.logged)
		return found(BadRestart, "the job runs unbroken, but fails when it is advised to stop")
	case t.stopped && kill:
		if err := v.wipe(ctx); err != nil {
			return fmt.Errorf("empty the killed node's TMPDIR: %w", err)
		} else if l.kept == 0 {
			t.begunAgain, t.logged = true, len(lines(t.log))
			return nil
		}
		return r.noteResume(ctx, v.store, t, l.kept, "killed a node")
	case t.stopped || status == 0 && !kill:
		return nil
	case status == 0:
		return found(Unproven, "the job ended before its checkpoint %d, where it was to be killed. Have one program checkpoint at fixed steps, and link it with this release of Kedge", l.kept+1)
	case status == int(run.GaveUp) && strings.Contains(lastLine(t.log), "With KEDGE_REQUIRED"):
		return found(Unproven, "the job's last checkpoint was skipped for want of room, which says nothing of its restart. Give that call KEDGE_REQUIRED")
	case status == int(run.GaveUp) && t.resumed:
		r.showTail(t.log, t.logged)
		return found(BadRestart, "the job runs unbroken, but fails when it resumes from step %d%s", t.from, t.withheldAdvice())
	case status == int(run.GaveUp) && t.begunAgain:
		r.showTail(t.log, t.logged)
		return found(BadRestart, "the job runs unbroken, but fails after a kill before its first save. %s", startAdvice)
	case status == int(run.GaveUp):
		if line := denial.FindString(r.showTail(t.log, t.logged)); line != "" && !r.Unconfined {
			return found(JobFails, "it said %q. In a rehearsal it can write only inside its working directory and TMPDIR", line)
		}
		return found(JobFails, "it fails before any node is killed")
	case status == int(run.Stopped):
		r.showTail(t.log, t.logged)
		return found(Unproven, "the job ran out of time or nodes. With --checkpoints, a rehearsal stops sooner")
	case status == 2:
		return errcode.New(errcode.Invalid, "%s", strings.TrimPrefix(lastLine(t.log), "kedge: "))
	}
	r.showTail(t.log, t.logged)
	return fmt.Errorf("kedge run ended with %v; its log is %s", cmd.ProcessState, t.log)
}

// cued reports whether the leg is to be ended now.
func (l leg) cued(cue string) bool {
	info, err := os.Stat(cue)
	return err == nil && (l.end != flush || allFlushed(cue) || time.Since(info.ModTime()) > flushPatience)
}

// allFlushed reports whether every rank has put its line in a cue. Each has the number of ranks.
func allFlushed(cue string) bool {
	text, _ := os.ReadFile(cue) // there may be none
	sizes := strings.Fields(string(text))
	return len(sizes) > 0 && sizes[0] == fmt.Sprint(len(sizes))
}

// awaitCue reports whether a rank came to wait for its end.
func awaitCue(ctx context.Context, cued func() bool, exited <-chan struct{}) bool {
	for !cued() {
		select {
		case <-ctx.Done():
			return false
		case <-exited:
			return false
		case <-time.After(cueEvery):
		}
	}
	return true
}

// inherited are the variables of Kedge's that a rehearsal passes on. The others may lead to the real job.
var inherited = regexp.MustCompile(`^KEDGE_(JOB|INPUT|SNAPSHOT|HUGE_PAGES|MAX_STALL|REQUIRED_TIMEOUT|LIBRARY|LOOP_IS_DISK)=`)

func (r *rehearsal) command(v venue, l leg, cue string) *exec.Cmd {
	job, ranks := r.Command, r.Ranks
	if l.ranks != 0 {
		job, _ = mpi.Uncounted(job) // it has been tried
		ranks = l.ranks
	}
	// A crash is an answer here, so nothing is tried twice.
	final := make([]string, 255)
	for i := range final {
		final[i] = fmt.Sprint(i + 1)
	}
	argv := slices.Concat([]string{r.kedge, "run", "--max-failures=1", fmt.Sprint("--ranks=", ranks), fmt.Sprint("--launcher=", r.Launcher)}, r.Watch.Flags(), v.flags)
	// A crash that follows a save is not one of --max-failures. A job that is told to stop may exit with any status.
	if l.crashAfter == 0 && l.end != stop {
		argv = append(argv, "--no-retry="+strings.Join(final, ","))
	}
	argv = append(argv, "--")
	for _, arg := range job {
		argv = append(argv, r.moved(arg))
	}
	if !r.Unconfined {
		argv = slices.Concat(r.confined, []string{r.dir, v.temporary}, argv)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	for _, variable := range os.Environ() {
		if !strings.HasPrefix(variable, "KEDGE_") || inherited.MatchString(variable) {
			cmd.Env = append(cmd.Env, r.moved(variable))
		}
	}
	cmd.Env = slices.Concat(cmd.Env, v.env, l.env, []string{"PWD=" + r.work, run.RehearsalStoreEnv + "=" + v.store, fmt.Sprint("KEDGE_REHEARSAL_CALLS=", l.kept)})
	if l.held && l.kept == 0 {
		cmd.Env = append(cmd.Env, run.FirstSaveCueEnv+"="+cue)
	} else if l.held {
		cmd.Env = append(cmd.Env, "KEDGE_REHEARSAL_CUE="+cue, "KEDGE_REHEARSAL_END="+l.end)
	}
	cmd.Dir, cmd.SysProcAttr = r.work, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd
}
