// Package run keeps a job running: it starts agents where needed, launches
// the job, relaunches it on spares after a fault, and drains its last checkpoint.
//
// Every decision is the supervisor's, which is pure. Run feeds it what the
// leader and the job's processes report, and carries out its answers.
package run

import (
	"cmp"
	"context"
	"io"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halyard.example/kedge/internal/adapt/outputs"
	"halyard.example/kedge/internal/adapt/watched"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/run/legs"
	"halyard.example/kedge/internal/store"
)

// Defaults for a zero field of Config.
const (
	DefaultMaxFailures = 3
	DefaultNodeWait    = 10 * time.Minute
	DefaultStopWait    = 10 * time.Minute
)

// Config describes a job. It runs on the local cluster in LocalDir, or else on
// Hosts, or else in the Slurm or PBS job that this process is in, or else on
// the cluster that already serves Store, or else on this machine.
type Config struct {
	Command   []string
	Launcher  bool // Command starts the ranks itself; implied for mpirun, mpiexec and srun
	Ranks     int  // 0: from the launcher's arguments, Slurm or the checkpoints, or one a node
	Spares    int
	Sizes     []int // the numbers of ranks that the program can run on; none: it keeps its own
	Ensemble  Ensemble
	Leg       legs.Request     // the part of the job that a workflow tool asks for
	Rehearsal bool             // which must not leave this machine by a remote shell
	Watch     watched.Patterns // the files of a program that does not call Kedge
	Outputs   outputs.Owner    // of the finished outputs, if the job has been moved or copied

	Store      string // not needed with LocalDir
	LocalDir   string
	Hosts      []string
	Shell      []string // runs a command on a host, as ssh does
	AgentFlags []string
	AgentLog   io.Writer // every line that the agents log
	Kedge      string    // the kedge command; default: this program

	MaxFailures int           // crashes in a row with no progress
	NoRetry     []int         // exit statuses after which the job is not relaunched
	FallBack    int           // how many checkpoints to go back, one after each crash loop
	NodeWait    time.Duration // for a node or the cluster to return
	HangAfter   time.Duration // 0: learned from the job
	StopWait    time.Duration // for the job to take its last checkpoint and exit
	Deadline    time.Time     // by when the last checkpoint must be durable
	Requeue     bool          // requeue the Slurm job if it stops for want of time or nodes
	Clean       bool          // once the job has finished, free the nodes' disks
	Shrink      Shrink        // for the last drain
	Typed       []string      // the flags on the command line, which are meant for an errand too

	SameNodes  bool          // the next allocation has these nodes and their disks, so a stop need not drain
	TakeOver   bool          // from the allocation that has the job, if any
	Chain      bool          // submit a Slurm job that takes over from this one; implies Requeue
	Successors int           // to keep in the queue; 0: one, from ChainAhead on
	ChainAhead time.Duration // of the time at which the job would stop to drain; 0: a tenth of the allocation
	KeeperJob  KeeperJob
	AsKeepers  bool      // this is such a job, and has no Command; with TakeOver, the job stops for it at once
	NextAt     time.Time // when it is to expect the job's next allocation; zero: Slurm is asked

	Notify      string        // a command for sh, which is run when the job has ended or needs a person
	NotifyAfter time.Duration // with no save; 0: learned from the job

	// The first signal has the job take a last checkpoint, and the second ends it
	// at once. The third gives up the drain.
	Signals <-chan os.Signal

	// Simulate, if set, stands in for the processes of each launch, and is given each rank's node. It returns once ctx ends.
	Simulate func(ctx context.Context, run string, nodes []*pb.Hello) error

	Env            []string // added to the job's environment
	Stdin          *os.File // each launch reads it from the start, unless it is a terminal
	Stdout, Stderr io.Writer
	Log            io.Writer   // for the agents' errors; it must not block
	OnEvent        func(Event) // called by one goroutine at a time

	verb      string                     // of a command that is Kedge itself
	hostRanks []int                      // of each host, as asked of PBS
	pbsEnd    *atomic.Pointer[time.Time] // nil unless PBS did not answer at the start
	keeping   *supervisor.Keeping        // nil without AsKeepers
}

// Result, Outcome and Event are what Run reports.
type (
	Result  = supervisor.Result
	Outcome = supervisor.Outcome
	Event   = supervisor.Event
)

// How a job can end.
const (
	Finished = supervisor.Finished
	GaveUp   = supervisor.GaveUp
	Stopped  = supervisor.Stopped
)

// Run supervises the job to its end, and makes its newest checkpoint durable.
// If ctx ends first, the job is killed and nothing is drained.
func Run(ctx context.Context, c Config) (Result, error) {
	refusal := c.complete()
	// The wait for each rank or agent takes a thread, and Go would end a process that has 10,000.
	debug.SetMaxThreads(math.MaxInt32)
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r := newRunner(c)
	r.abort, r.ender.life, r.leg = abort, ctx, leg{Request: c.Leg}
	defer r.hook.Close()
	if refusal != nil {
		return r.ender.end(ctx, Result{}, refusal)
	}
	saving, ended := context.WithCancel(ctx)
	defer ended()
	r.stall = r.hook.WatchSaves(saving, c.NotifyAfter)
	go r.countSignals(ctx)
	defer r.closePlace()
	defer func() { r.self.Unguard() }()
	r.starting = c.announceStart(ctx)
	result, err := unpanicked(func() (Result, error) { return r.runInAllocation(ctx) })
	if !r.Requeue || result.Outcome != Stopped { // or else it may yet wait long for the controller
		ended()
	}
	return r.ender.end(ctx, result, err)
}

func (r *runner) runInAllocation(ctx context.Context) (Result, error) {
	if err := r.takeFromPBS(ctx, r.emit); err != nil {
		return Result{}, err
	} else if err := r.checkEnsemble(); err != nil {
		return Result{}, err
	}
	if r.inSlurm() {
		if stopped, err := meetSlurm(ctx, r, 0); stopped != nil || err != nil {
			return *cmp.Or(stopped, &Result{}), err
		}
	}
	if r.hadStore = r.Requeue && r.self.IsRequeued(); r.Chain {
		return runInTurn(ctx, r)
	}
	return r.runOnceStoreAnswers(ctx, entrance{takesOver: r.TakeOver || r.AsKeepers})
}

// identify tells an errand from the job.
func (c *Config) identify() (err error) {
	if c.Kedge == "" {
		c.Kedge, err = os.Executable()
	}
	if c.AsKeepers && c.keeping == nil && err == nil {
		err = becomeKeepers(c)
	}
	if len(c.Command) > 0 {
		c.verb = c.ownVerb()
	}
	return err
}

func (c *Config) complete() (err error) {
	if err := cmp.Or(c.identify(), checkLeg(c)); err != nil {
		return err
	}
	if err := checkTyped(c); err != nil {
		return err
	} else if c.isErrand() || c.verb == "import" {
		c.keepToErrand()
	}
	switch {
	case len(c.Command) == 0:
		return errcode.New(errcode.Invalid, "no command to run; put it after --, as in: kedge run -- mpirun -n 8 ./model")
	case c.Ranks < 0 || c.Ranks > ranks.Max:
		return errcode.New(errcode.Invalid, "--ranks must be between 1 and %d", ranks.Max)
	case min(c.Spares, c.MaxFailures, c.FallBack) < 0 || min(c.NodeWait, c.HangAfter, c.StopWait, c.NotifyAfter) < 0:
		return errcode.New(errcode.Invalid, "--spares, --max-failures, --fall-back, --node-wait, --hang-after, --stop-wait and --notify-after cannot be negative")
	case slices.ContainsFunc(c.NoRetry, func(code int) bool { return code < 1 || code > 255 }):
		return errcode.New(errcode.Invalid, "--no-retry takes exit statuses from 1 to 255")
	case c.LocalDir != "" && len(c.Hosts) > 0:
		return errcode.New(errcode.Invalid, "a local cluster has its own nodes; give either --dir or --hosts")
	case len(c.Hosts) > 0 && len(c.Shell) == 0 && !c.inSlurm():
		return errcode.New(errcode.Invalid, "--hosts needs the command that reaches them, as in --shell ssh")
	case c.Store == "" && c.LocalDir == "":
		return errcode.New(errcode.Invalid, "no store; give --store or set KEDGE_STORE, or give --dir for a local cluster")
	case c.Requeue && !c.inSlurm():
		return errcode.New(errcode.Invalid, "--requeue works only in a Slurm batch job")
	}
	if err := cmp.Or(c.checkChange(), checkKeepers(c), checkShrink(c), checkSizes(c), c.Watch.Check(), process.FindProgram(c.Command[0])); err != nil {
		return err
	}
	if !c.watching() {
		if err := outputs.Check(c.Watch.Output, c.Watch.Flushed); err != nil {
			return err
		}
	}
	// A rank or an agent may have another working directory.
	if c.LocalDir != "" {
		c.Store, err = jobsStore(c)
	} else if store.IsPath(c.Store) {
		c.Store, err = vfs.Abs(c.Store)
	}
	if err != nil {
		return err
	}
	c.Requeue = c.Requeue || c.Chain
	c.MaxFailures = cmp.Or(c.MaxFailures, DefaultMaxFailures)
	c.NodeWait = cmp.Or(c.NodeWait, DefaultNodeWait)
	c.StopWait = cmp.Or(c.StopWait, DefaultStopWait)
	output := new(sync.Mutex)
	c.Log = process.Shared(c.Log, new(sync.Mutex))
	c.Stdout, c.Stderr, c.AgentLog = process.Shared(c.Stdout, output), process.Shared(c.Stderr, output), process.Shared(c.AgentLog, output)
	return nil
}

func (c *Config) supervision() supervisor.Config {
	return supervisor.Config{Program: c.Command[0], Watched: c.watching(), Spares: c.ownSpares(), MaxFailures: c.MaxFailures, FallBack: c.FallBack,
		NoRetry: c.NoRetry, Sizes: c.Sizes, NodeWait: c.NodeWait, HangAfter: c.HangAfter, StopWait: c.StopWait, Deadline: c.Deadline,
		SameNodes: c.SameNodes, Chain: c.Chain, ChainAhead: c.ChainAhead, Lenient: hidesFailures(c.Command), Errand: c.isErrand(),
		Keeping: c.keeping, CallsKeepers: c.KeeperJob.Nodes > 0, KeepersAhead: c.KeeperJob.Ahead, MayShrink: c.KeeperJob.Nodes > 0 && wishesToShrink(c)}
}
