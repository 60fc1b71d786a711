package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/kballard/go-shellquote"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/spool"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/ops/console"
	"halyard.example/kedge/internal/run"
	"halyard.example/kedge/internal/run/legs"
	"halyard.example/kedge/internal/store"
)

func init() { root.AddCommand(runCommand()) }

type runOptions struct {
	run.Config
	hosts, hostfile, shell, network, agentLog, deadline string
	leg, firstLeg                                       string
	nextAt, keeperOptions                               string
	agentFlags                                          []string
	lastStep                                            int64
	typedLeg                                            bool // even if it is empty, as from a variable that is not set
	typedStore, typedDir                                bool // on the command line, and not by a setting
}

func runCommand() *cobra.Command {
	var o runOptions
	cmd := &cobra.Command{
		Use:   "run [flags] -- COMMAND...",
		Short: "Run a job, relaunch it after faults, and drain its last checkpoint",
		Long: `Run a job, relaunch it after faults, and drain its last checkpoint.

COMMAND is mpirun, mpiexec or srun with its arguments, or a program to start once
for each rank, or a script that starts its ranks with "kedge launch". Unless agents
already serve the store, it starts them: on --hosts, in the Slurm or PBS job, or else on this machine.

On "kedge halt", SIGTERM, SIGINT, SIGHUP, SIGUSR1 or SIGXCPU, or as the deadline nears, the job is
advised to take a last checkpoint and exit. A second signal ends the job at once,
and a third gives up the drain.

With --watch, COMMAND need not call Kedge. It starts from the files of step
$KEDGE_RESTORED_STEP, which is 0 if there are none, and a stop waits for its next set.

Exit status: 0 if the job finished, 75 if it stopped and the same command will
resume it, 70 if it failed. Any other is an error of Kedge's own.`,
		Example: `  kedge run --store checkpoints -- ./model
  kedge run --spares 2 --agent "--dir /local/kedge" -- srun ./model
  kedge run --spares 1 --hostfile hosts --shell ssh --agent "--dir /local/kedge --topology racks.txt" -- mpirun -n 64 ./model
  kedge run --spares 1 --watch 'restart.{step}' --start-from 0 --output 'log={step} ' -- ./model.sh
  kedge run --dir /tmp/cluster --spares 1 -- kedge ocean --steps 2000`,
		// This runs before the settings fill in the other flags.
		Args: func(cmd *cobra.Command, _ []string) error {
			process.LeaveOuterLaunch()
			o.typedStore, o.typedDir = cmd.Flags().Changed("store"), cmd.Flags().Changed("dir")
			o.typedLeg = cmd.Flags().Changed("leg")
			cmd.LocalNonPersistentFlags().VisitAll(func(f *pflag.Flag) {
				if f.Changed {
					o.Typed = append(o.Typed, f.Name)
				}
			})
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd.Context(), args) },
	}
	unstarted[cmd] = o.refuseUnread
	f := cmd.Flags()
	f.SetInterspersed(false)
	f.StringVar(&o.Store, "store", "", "the job's shared store")
	f.StringVar(&o.LocalDir, "dir", "", "run on the local cluster in this directory")
	f.IntVar(&o.Spares, "spares", 0, "nodes to keep free, to replace dead ones")
	f.IntVar(&o.Ranks, "ranks", 0, "number of ranks (default: from the launcher's -n, Slurm or the checkpoints, or one a node)")
	// This saves a wait in the queue when the spares run out. It is off since only the user knows which sizes the model can divide its grid on.
	// Turn it on if the model resumes on another number of ranks. See journal/fewer-nodes.md.
	f.IntSliceVar(&o.Sizes, "sizes", nil, "the numbers of ranks that COMMAND can run on, such as 1024,960,896; with no spare left, it goes on with the largest that fits")
	f.BoolVar(&o.Launcher, "launcher", false, "COMMAND starts the ranks itself, as a script around mpirun does")
	addEnsembleFlags(f, &o.Ensemble)
	addWatchFlags(f, &o.Watch)
	f.Bool("watch-regular", false, "")
	_ = f.MarkDeprecated("watch-regular", "it has no effect, since a set is saved only once it is proven whole")
	f.StringArrayVar(&o.Watch.Output, "output", nil, "files that COMMAND appends to, which a restore cuts back; with --watch, add how a record begins, as in 'log={step} '")
	f.BoolVar(&o.Watch.Flushed, "output-flushed", false, "with --watch: COMMAND flushes every --output before each set; needed for one that is rarely written")
	f.StringArrayVar(&o.Watch.Series, "output-series", nil, "with --watch: the pattern of an --output whose files follow one another, as months do, so that a finished one needs no later record")
	f.StringVar(&o.Watch.Again, "output-again", "",
		"with --watch: cut or keep the saved record of an --output, if COMMAND writes its {time} again on resuming")
	f.Var(&o.Outputs, "outputs", "after the store has moved: whether the outputs that the job had finished are its own, or those of a job that this one is a copy of")
	f.StringVar(&o.hosts, "hosts", "", "run on these hosts, separated by commas; in Slurm, some of the job's")
	f.StringVar(&o.hostfile, "hostfile", "", "start agents on the hosts in this file, one a line")
	f.StringVar(&o.shell, "shell", "", "the command that reaches a host, such as ssh")
	f.StringArrayVar(&o.agentFlags, "agent", nil, "flags for the agents that it starts, quoted as one word")
	f.StringVar(&o.network, "network", "", "the network for their copies: an interface, a pattern such as 'hsn*', or a subnet (default the fastest)")
	f.StringVar(&o.agentLog, "agent-log", "", "append those agents' logs to this file")
	f.StringVar(&o.deadline, "deadline", "", "have the last checkpoint durable by then: 11h30m, or 2030-01-31T18:00 (default: the end of the Slurm job)")
	f.StringVar(&o.leg, "leg", "", "for a workflow tool: run this part of the job, a number or a span such as 2030-01..2030-02, if the one before it has finished")
	f.StringVar(&o.firstLeg, "first-leg", "", "the number or the start of the leg that needs none before it (default 1)")
	f.Int64Var(&o.lastStep, "last-step", 0, "with --leg: the step of its last checkpoint, so that a model which leaves early does not finish it")
	f.BoolVar(&o.Requeue, "requeue", false, "requeue the Slurm job when it runs out of time or nodes")
	f.BoolVar(&o.Chain, "chain", false, "submit a Slurm job that takes over from this one, and --requeue if that does not start in time")
	f.DurationVar(&o.ChainAhead, "chain-ahead", 0, "how long before this job's stop another may take over (default: a tenth of the allocation)")
	// Jobs that queue together age together, which shortens the wait between allocations. It is off since sites limit how many a user
	// may queue. Turn it on if the wait is longer than an allocation. See journal/several-successors.md.
	f.IntVar(&o.Successors, "successors", 0, "with --chain: keep this many such jobs in the queue all the time (default: one, from --chain-ahead on)")
	f.BoolVar(&o.TakeOver, "take-over", false, "if the job runs on other nodes, have them hand it over, from node to node")
	// This saves about 1.3% of the node-hours on 2,048 nodes, by the plan. It is off since the site must start a small job beside the large
	// one, within minutes. Turn it on where it does. See journal/small-job-of-keepers.md.
	f.IntVar(&o.KeeperJob.Nodes, "keeper-job", 0, "with --chain: submit a job of this many nodes, which drains the last checkpoint in this one's place")
	f.DurationVar(&o.KeeperJob.Ahead, "keeper-ahead", 0, "how long before this job would have to drain the --keeper-job is submitted (default: 5m at most)")
	// This saves the node-hours of keepers that stand by, which are 0.4 to 1.3% of all. It is off since the job then gets 1.5 drains less out of
	// each wait in the queue. Turn it on if the queue is short. See journal/small-job-of-keepers.md.
	f.BoolVar(&o.KeeperJob.AtOnce, "keeper-at-once", false, "stop as soon as the --keeper-job has started; this costs fewer node-hours, and more waits in the queue")
	f.StringVar(&o.keeperOptions, "keeper-sbatch", "", "options of sbatch for the --keeper-job, quoted as one word, such as its partition")
	f.BoolVar(&o.AsKeepers, "as-keepers", false, "run no command: take the job's last checkpoint at its stop, or now with --take-over, and drain it")
	f.StringVar(&o.nextAt, "next-at", "", "with --as-keepers: when the job's next allocation is expected, as for --deadline (default: ask Slurm)")
	f.BoolVar(&o.SameNodes, "same-nodes", false, "the next allocation gets these nodes with their disks, so a stop leaves the last checkpoint there")
	f.Var(&o.Shrink, "shrink", "leave the last drain to a few keeper nodes, and give the others back; auto does so if that pays, and the Slurm job ends with kedge run")
	f.BoolVar(&o.Clean, "clean", false, "once the job has finished, free the nodes' disks as kedge clean does")
	f.IntVar(&o.MaxFailures, "max-failures", run.DefaultMaxFailures, "give up after this many crashes in a row with no new checkpoint")
	f.IntSliceVar(&o.NoRetry, "no-retry", nil, "exit statuses of the job that are final, such as 3,42")
	f.IntVar(&o.FallBack, "fall-back", 0, "before giving up, go back one checkpoint and try again, up to this many times; what it leaves is pinned")
	f.DurationVar(&o.NodeWait, "node-wait", run.DefaultNodeWait, "how long to wait for a node when no spare is left")
	f.DurationVar(&o.HangAfter, "hang-after", 0, "relaunch when no rank calls Kedge for this long (default: 4 times the longest silence so far, and 10m at least)")
	f.DurationVar(&o.StopWait, "stop-wait", run.DefaultStopWait, "how long the job may take to follow the advice to stop")
	f.StringVar(&o.Notify, "notify", "", "a shell command to run when the job finishes, gives up, cannot start, evicts a node or stalls; it gets $KEDGE_EVENT, and JSON on its input")
	f.DurationVar(&o.NotifyAfter, "notify-after", 0, "how long with no save is a stall (default: 3 times the usual gap, and 1h at least)")
	return cmd
}

func (o *runOptions) run(ctx context.Context, command []string) error {
	o.Command, o.Log = command, os.Stderr
	if err := o.parse(); err != nil {
		return o.refuse(ctx, err)
	}
	if o.agentLog != "" {
		log, err := os.OpenFile(o.agentLog, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		if err != nil {
			return o.refuse(ctx, errcode.New(errcode.Invalid, "--agent-log: %w", err))
		}
		defer log.Close()
		o.AgentLog = log
	}
	signals := make(chan os.Signal, 3)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGXCPU)
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		signal.Notify(signals, syscall.SIGHUP)
	}
	// The job goes on if whatever reads the log stalls, or ends. It would inherit an ignored signal.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	var log *spool.Writer
	say := func(at time.Time, text string) {
		fmt.Fprintln(log, "kedge run:", at.Format("15:04:05.000"), console.Printable(text))
	}
	log = spool.New(os.Stderr, func(lines int) {
		say(time.Now(), fmt.Sprintf("%d lines of this log were lost, as its reader fell behind", lines))
	})
	o.Log = log
	o.Signals, o.Stdin, o.Stdout, o.Stderr = signals, os.Stdin, os.Stdout, os.Stderr
	o.OnEvent = func(e run.Event) { say(e.Time, e.Text) }

	// A signal starts an orderly stop, so it must not cancel the work.
	result, err := run.Run(context.WithoutCancel(ctx), o.Config)
	if result.Reason != "" {
		say(time.Now(), result.String())
	}
	log.Close()
	if err == nil && result.Outcome != run.Finished {
		os.Exit(int(result.Outcome))
	}
	return err
}

// refuse tells of a start that has failed before the job could be described, and returns its cause.
func (o *runOptions) refuse(ctx context.Context, cause error) error {
	if o.Store != "" && o.LocalDir != "" { // it is not known which job is meant
		o.Store, o.LocalDir = "", ""
	}
	run.Refuse(ctx, o.Config, cause)
	return cause
}

// refuseUnread is refuse for a bad flag or setting. It goes by all the others, wherever they stand.
func (o *runOptions) refuseUnread(cmd *cobra.Command, args []string, cause error) {
	flags := cmd.Flags()
	flags.ParseErrorsAllowlist.UnknownFlags = true
	_ = flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		if !flag.Changed {
			_ = flags.Set(flag.Name, value) // the user hears of the first that is bad
		}
		return nil
	})
	_ = cmd.Args(cmd, nil)
	_ = cmd.Root().PersistentPreRunE(cmd, nil)
	o.Command, o.Log = flags.Args(), os.Stderr
	_ = o.parse()
	_ = o.refuse(cmd.Context(), cause)
}

func (o *runOptions) parse() (err error) {
	o.Rehearsal = os.Getenv(run.RehearsalStoreEnv) != ""
	var file []byte
	if o.hostfile != "" {
		if file, err = vfs.ReadText(o.hostfile, vfs.MaxSettings); err != nil {
			return errcode.New(errcode.Invalid, "--hostfile: %w", err)
		}
	}
	if o.hostfile+o.hosts == "" {
		o.LocalDir = cmp.Or(o.LocalDir, os.Getenv("KEDGE_LOCAL_DIR"))
	} else if o.Hosts, err = run.ParseHosts(string(file), o.hosts); err != nil {
		return err
	}
	if err := o.chooseStore(); err != nil {
		return err
	}
	if o.Shell, err = shellquote.Split(o.shell); err != nil {
		return errcode.New(errcode.Invalid, "--shell: %w", err)
	}
	if o.AgentFlags, err = shellquote.Split(strings.Join(o.agentFlags, " ")); err != nil {
		return errcode.New(errcode.Invalid, "--agent: %w", err)
	}
	if o.network != "" {
		o.AgentFlags = append(o.AgentFlags, "--network", o.network)
	}
	if o.typedLeg || o.leg != "" {
		if o.Leg, err = legs.Parse(o.leg, o.firstLeg); err != nil {
			return err
		}
		o.Leg.LastStep = o.lastStep
	}
	if o.KeeperJob.Options, err = shellquote.Split(o.keeperOptions); err != nil {
		return errcode.New(errcode.Invalid, "--keeper-sbatch: %w", err)
	}
	if o.nextAt != "" {
		if o.NextAt, err = run.ParseDeadline(o.nextAt, time.Now()); err != nil {
			return errcode.New(errcode.Invalid, "--next-at is read as a deadline is, and %w", err)
		}
	}
	if o.deadline != "" {
		o.Deadline, err = run.ParseDeadline(o.deadline, time.Now())
	}
	return err
}

// chooseStore settles a store and a local cluster that has another. A flag beats a setting, and nothing else says which job is meant.
func (o *runOptions) chooseStore() error {
	if o.Store == "" || o.LocalDir == "" || o.typedDir && !o.typedStore {
		return nil
	}
	cluster, err := local.Open(o.LocalDir)
	switch {
	case err == nil && store.SameName(cluster.Store(), o.Store):
		return nil
	case o.typedStore && !o.typedDir:
		o.LocalDir = ""
		return nil
	case err != nil:
		return err
	}
	return errcode.New(errcode.Invalid, "the local cluster in %s has the store %s, and not %s; give only one of --dir and --store, "+
		"or unset KEDGE_LOCAL_DIR or KEDGE_STORE", o.LocalDir, cluster.Store(), o.Store)
}
