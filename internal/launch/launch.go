// Package launch keeps a job running: it starts agents where needed, launches
// the job, relaunches it on spares after a fault, and drains its last checkpoint.
//
// Every decision is the supervisor's, which is pure. Run feeds it what the
// leader and the job's processes report, and carries out its answers.
package launch

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/ops/operator"
)

// Defaults for a zero field of Config.
const (
	DefaultMaxFailures = 3
	DefaultNodeWait    = 10 * time.Minute
	DefaultStopWait    = 10 * time.Minute
)

// Config describes a job. It runs on the local cluster in LocalDir, or else on
// Hosts, or else in the Slurm allocation that this process is in, or else on
// the cluster that already serves Store.
type Config struct {
	Command  []string
	Launcher bool // Command starts the ranks itself; implied for mpirun, mpiexec and srun
	Ranks    int  // 0: from the launcher's arguments, Slurm or the checkpoints, or one a node
	Spares   int

	Store      string // not needed with LocalDir
	LocalDir   string
	Hosts      []string
	Shell      []string // runs a command on a host, as ssh does
	AgentFlags []string
	AgentLog   io.Writer // every line that the agents log; their errors also go to Stderr
	Kedge      string    // the kedge command; default: this program

	MaxFailures int           // crashes in a row with no progress
	NodeWait    time.Duration // for a node or the cluster to return
	HangAfter   time.Duration // 0: learned from the job
	StopWait    time.Duration // for the job to take its last checkpoint and exit
	Deadline    time.Time     // by when the last checkpoint must be durable
	Requeue     bool          // requeue the Slurm job if it stops for want of time or nodes
	Clean       bool          // once the job has finished, free the nodes' disks

	// The first signal has the job take a last checkpoint, and the second ends it
	// at once. The third gives up the drain.
	Signals <-chan os.Signal

	Env            []string // added to the job's environment
	Stdin          *os.File // if it is a regular file, each launch reads it from the start
	Stdout, Stderr io.Writer
	OnEvent        func(Event)
}

// Outcome is how a job ended. Its value is the exit status of `kedge run`.
type Outcome int

const (
	Finished Outcome = 0
	GaveUp   Outcome = 70 // EX_SOFTWARE: the same command would fail again
	Stopped  Outcome = 75 // EX_TEMPFAIL: the same command resumes the job
)

// Result is the end of a job.
type Result struct {
	Outcome  Outcome
	Reason   string
	Launches int
	Durable  *pb.CheckpointInfo // the newest checkpoint; nil if the job has none
	requeue  bool               // another allocation would help, and nobody asked for a stop
}

// String is a line for the job's log.
func (r Result) String() string {
	text := map[Outcome]string{Stopped: "stopped, to be resumed by the same command: ", GaveUp: "gave up: "}[r.Outcome] + r.Reason
	if r.Durable != nil {
		text += fmt.Sprintf(". Checkpoint %d (step %d) is durable", r.Durable.Id, r.Durable.Step)
	}
	return text
}

// Event is a step that Run took.
type Event struct {
	Time time.Time
	// One of agents, launch, failure, spare, wait, halt, drain and requeue.
	Kind  string
	Text  string
	Run   string   // of a launch
	Nodes []string // of a launch, in rank order
}

// Run supervises the job to its end, and makes its newest checkpoint durable.
// If ctx ends first, the job is killed and nothing is drained.
func Run(ctx context.Context, c Config) (Result, error) {
	if err := c.complete(); err != nil {
		return Result{}, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r := &runner{Config: c, wake: make(chan struct{}, 1)}
	go r.countSignals(ctx, abort)
	result, err := r.run(ctx)
	if ctx.Err() != nil {
		return result, context.Cause(ctx)
	}
	if c.Requeue && result.requeue {
		// Slurm may end this process before the caller can report anything.
		r.emit(Event{Kind: "requeue", Text: "requeueing the Slurm job: " + result.Reason})
		err = errors.Join(err, requeue(ctx))
	}
	return result, err
}

func (c *Config) complete() (err error) {
	switch {
	case len(c.Command) == 0:
		return fault.New(fault.Invalid, "no command to run; put it after --, as in: kedge run -- mpirun -n 8 ./model")
	case c.Ranks < 0 || c.Ranks > ranks.Max:
		return fault.New(fault.Invalid, "--ranks must be between 1 and %d", ranks.Max)
	case min(c.Spares, c.MaxFailures) < 0 || min(c.NodeWait, c.HangAfter, c.StopWait) < 0:
		return fault.New(fault.Invalid, "--spares, --max-failures, --node-wait, --hang-after and --stop-wait cannot be negative")
	case c.LocalDir != "" && len(c.Hosts) > 0:
		return fault.New(fault.Invalid, "a local cluster has its own nodes; give either --dir or --hosts")
	case len(c.Hosts) > 0 && len(c.Shell) == 0:
		return fault.New(fault.Invalid, "--hosts needs the command that reaches them, as in --shell ssh")
	case c.Store == "" && c.LocalDir == "":
		return fault.New(fault.Invalid, "no store; give --store or set KEDGE_STORE, or give --dir for a local cluster")
	case c.Requeue && !c.inSlurm():
		return fault.New(fault.Invalid, "--requeue works only in a Slurm batch job")
	}
	if err := findProgram(c.Command[0]); err != nil {
		return err
	}
	c.MaxFailures = cmp.Or(c.MaxFailures, DefaultMaxFailures)
	c.NodeWait = cmp.Or(c.NodeWait, DefaultNodeWait)
	c.StopWait = cmp.Or(c.StopWait, DefaultStopWait)
	if c.Kedge == "" {
		c.Kedge, err = os.Executable()
	}
	output := new(sync.Mutex)
	c.Stdout, c.Stderr, c.AgentLog = shared(c.Stdout, output), shared(c.Stderr, output), shared(c.AgentLog, output)
	return err
}

const (
	pollEvery   = 50 * time.Millisecond
	pollPerNode = 100 * time.Microsecond // a large cluster's status costs its leader more
)

// Slurm signals every step at once when it cancels, preempts or requeues a job.
var errAgentsEnded = fault.New(fault.NoAgent, "the agents were ended together with the job, so the next run resumes from the newest checkpoint that it can reach; to stop cleanly, signal only kedge run, or use `kedge halt`")

// runner is the impure half of Run.
type runner struct {
	Config
	site *site
	poller
	wake chan struct{} // a signal came

	mu      sync.Mutex
	signals []os.Signal
}

func (r *runner) run(ctx context.Context) (Result, error) {
	var err error
	if r.site, err = openSite(ctx, &r.Config, r.emit); err != nil {
		return Result{}, err
	}
	defer r.site.close()
	r.store = r.Store
	if r.client, err = operator.Dial(ctx, r.Store); err != nil {
		return Result{}, err
	}
	defer func() { r.client.Close() }()
	result, err := r.supervise(ctx)
	if err != nil || result.Launches == 0 {
		return result, err
	}
	result.Durable, err = r.drain(ctx, r.Clean && result.Outcome == Finished)
	return result, err
}

func (r *runner) supervise(ctx context.Context) (Result, error) {
	s := newSupervisor(r.Config, r.site.shape, runPrefix+strings.ToLower(rand.Text()[:10]), time.Now())
	// A child gets its parent-death signal when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var job *job
	defer func() { job.end() }()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for answered := false; ; {
		// The exit is read first, so that the status is newer than its cause.
		o := observation{exit: job.exit(), suspended: job.suspended()}
		var err error
		if o.status, err = r.status(ctx); err != nil && !answered && !r.site.agents.starting() {
			return Result{}, r.site.agents.explain(err)
		}
		answered = answered || err == nil
		o.now, o.signals, o.allocationEnd = time.Now(), r.signalsSoFar(), r.site.limit.end()
		if len(o.signals) > 0 && r.site.agents.gone() {
			return Result{}, errAgentsEnded
		}
		r.site.agents.revive(o.status, o.now)

		d := s.decide(o)
		for _, e := range d.events {
			r.emit(e)
		}
		for _, c := range d.commands {
			// HALT is repeated until the status shows it, and STAGE only saves time.
			client := r.client
			background.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, askTimeout)
				defer cancel()
				_, _ = client.Do(ctx, c)
			})
		}
		if d.kill || o.exit != nil {
			r.site.limit.refresh() // Slurm begins a preemption by signalling the steps
			r.end(ctx, job, o.status, &background)
			job = nil
		}
		if d.err != nil || d.result != nil {
			return *cmp.Or(d.result, &Result{}), d.err
		}
		if d.launch != nil {
			if job, err = r.site.launch(*d.launch); err != nil {
				return Result{}, err
			}
		}
		pause := pollEvery + time.Duration(len(o.status.GetNodes()))*pollPerNode
		select {
		case <-ctx.Done():
			return Result{}, ctx.Err()
		case <-job.exited():
		case <-r.wake:
		case <-time.After(pause):
		}
	}
}

// end ends a job. A launcher that has lost a node lingers long after its other
// ranks have gone, and the relaunch need not wait for that.
func (r *runner) end(ctx context.Context, job *job, status *pb.Status, background *sync.WaitGroup) {
	ended := make(chan struct{})
	background.Go(func() {
		defer close(ended)
		job.end()
	})
	for watching := r.site.launcher > script && status.GetRun().GetConnected() > 0; watching; {
		select {
		case <-ended:
			return
		case <-time.After(pollEvery):
			if status, err := r.status(ctx); err == nil && status.Run.GetConnected() == 0 {
				return
			}
		}
	}
	<-ended
}

func (r *runner) emit(e Event) {
	if r.OnEvent != nil {
		e.Time = time.Now()
		r.OnEvent(e)
	}
}

func (r *runner) countSignals(ctx context.Context, abort context.CancelCauseFunc) {
	for n := 1; ; n++ {
		select {
		case <-ctx.Done():
			return
		case s := <-r.Signals:
			if n == 3 {
				abort(fmt.Errorf("ended by a third signal (%v); the newest checkpoint may not be durable", s))
			}
			r.mu.Lock()
			r.signals = append(r.signals, s)
			r.mu.Unlock()
			select {
			case r.wake <- struct{}{}:
			default:
			}
		}
	}
}

func (r *runner) signalsSoFar() []os.Signal {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.signals
}
