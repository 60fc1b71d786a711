package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/rlimit"
	"halyard.example/kedge/internal/base/spool"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/node/agent"
	"halyard.example/kedge/internal/node/briefing"
	"halyard.example/kedge/internal/run/windup"
)

// intervalFlag is a duration, or auto for 0.
type intervalFlag time.Duration

func (f *intervalFlag) Type() string   { return "interval" }
func (f *intervalFlag) String() string { return time.Duration(*f).String() }

func (f *intervalFlag) Set(text string) error {
	d, err := units.ParseDuration(text)
	switch {
	case strings.EqualFold(strings.TrimSpace(text), "auto"):
	case err != nil:
		return fmt.Errorf("%w; or give auto", err)
	case d < time.Millisecond:
		return errors.New("give a time such as 5m or 30s, or auto")
	}
	*f = intervalFlag(d)
	return nil
}

func init() {
	c, surveyed, seat := agent.Defaults(), false, ""
	var tethered windup.Agent
	cmd := &cobra.Command{
		Use:   "agent --store PATH_OR_URL",
		Short: "Run this node's agent",
		Long: `Run this node's agent, until it is interrupted. It logs JSON lines to stderr.

Every node of the job runs one, as the job's user. Agents find each other through
the store. Each must know its failure domain, usually its rack: from --domain,
from --topology, or from Slurm's topology.`,
		Example: `  kedge agent --store /lustre/me/run42 --dir /local/kedge --domain rack7
  srun --ntasks-per-node=1 kedge agent --store /lustre/me/run42 --dir /local/kedge --memory 64GiB
  kedge agent --store /lustre/me/run42 --topology racks.txt --diskless`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if surveyed {
				return sayDomain(cmd, c)
			}
			// Saving goes on if whatever reads the log stalls, or ends.
			signal.Ignore(syscall.SIGPIPE)
			log := spool.New(cmd.ErrOrStderr(), func(lines int) { c.Log.Warn("the log's reader fell behind", "lines_lost", lines) })
			defer log.Close()
			c.Log = slog.New(slog.NewJSONHandler(log, &slog.HandlerOptions{ReplaceAttr: rlimit.NameInLog}))
			signals := make(chan os.Signal, len(agent.Warnings)+len(agent.Endings))
			signal.Notify(signals, agent.Warnings...)
			c.Signals = signals
			ctx, end := context.WithCancel(cmd.Context())
			defer end()
			c.Departure = cluster.NewDeparture()
			tethered.Store, tethered.Name, tethered.Diskless, tethered.Departure = c.Store, c.Name, c.Diskless, c.Departure
			// Slurm begins a cancel or a preemption's grace time with SIGTERM to every step, and the job has yet to save and drain.
			if c.Tethered && strings.HasPrefix(c.Allocation, "slurm-") {
				signal.Ignore(agent.Endings...) // so that main does not hear them
				signal.Notify(signals, agent.Endings...)
				terminated, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
				defer stop()
				tethered.Terminated = terminated.Done()
			} else if os.Getenv("SLURM_STEP_NUM_TASKS") != "" && strings.HasPrefix(c.Allocation, "slurm-") {
				signal.Ignore(syscall.SIGTERM)
				signal.Notify(signals, syscall.SIGTERM)
				asked, stop := signal.NotifyContext(ctx, syscall.SIGTERM)
				defer stop()
				context.AfterFunc(asked, func() {
					tethered.AwaitIdle(ctx)
					end()
				})
			}
			if seat != "" {
				held, err := ensemble.TakeSeat(seat, c.Name)
				if err != nil {
					return err
				}
				defer held.Close()
				if c.Briefing, err = briefing.NewAsker(); err != nil {
					return err
				}
			}
			if c.Tethered {
				go func() {
					tethered.HoldRope(ctx, cmd.InOrStdin(), c.Briefing)
					end()
				}()
			}
			return agent.Run(ctx, c)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&c.Store, "store", c.Store, "the job's shared store: a directory or an s3:// URL ($KEDGE_STORE)")
	f.StringVar(&c.Dir, "dir", "", "a directory on this node's own disk (default /var/tmp/kedge-UID)")
	f.BoolVar(&c.Diskless, "diskless", false, "keep copies in memory only; a power cut to all nodes then goes back to the store")
	f.StringVar(&c.Domain, "domain", "", "this node's failure domain")
	f.StringVar(&c.Topology, "topology", "", "a file that gives each node's domain")
	f.Var((*units.Size)(&c.Memory), "memory", "the most memory for snapshots and copies, such as 64GiB; each rank gets a second buffer if that fits (default what the state needs)")
	f.Var((*units.Size)(&c.Disk), "disk", "cap on --dir (default nine tenths of its free space)")
	f.IntVar(&c.Keep, "keep", c.Keep, "saved checkpoints to keep")
	f.Var(&c.KeepRule, "keep-durable", retention.Usage)
	f.BoolVar(&c.IgnoreNaNs, "ignore-nans", false, "do not pin the last clean checkpoint when a float region gains NaNs or infinities")
	f.IntVar(&c.Copies, "copies", c.Copies, "domains that hold each shard: 2 or 3")
	f.Var((*intervalFlag)(&c.Interval), "interval", "how often to advise a checkpoint, or auto to follow the measured cost and failure rate")
	f.DurationVar(&c.RestoreWait, "restore-wait", c.RestoreWait, "how long a restore waits for an unreachable copy before it takes an older checkpoint")
	f.DurationVar(&c.Heartbeat, "heartbeat", 0, "how long a message between nodes may take; a node is taken for dead when its answer is five of these late, or more while answers come late and its host still answers (default 250ms, and up to 2s in a large cluster)")
	f.DurationVar(&c.AttemptDeadline, "attempt-deadline", c.AttemptDeadline, "how long a checkpoint may take to be saved before it is skipped")
	f.Var((*units.Rate)(&c.DrainRate), "drain-rate", "cap on the whole job's writes to the store, such as 20GB/s (default none)")
	f.DurationVar(&c.DurableWithin, "durable-within", c.DurableWithin, "how old the newest durable checkpoint may get while the drain rests, to spare full nodes; with 0 it never rests")
	f.IntVar(&c.StoreSlots, "store-slots", 0, "nodes that use the store at once (default found by measuring)")
	f.StringVar(&c.Name, "name", "", "this node's name in the cluster (default the host name)")
	f.StringVar(&c.Host, "host", "", "the name that the launcher knows this machine by (default the host name)")
	f.StringVar(&c.Socket, "socket", c.Socket, "where ranks connect (default $KEDGE_SOCKET, or the library's own default)")
	f.StringVar(&c.Network, "network", "", "the interface for copies: a name, a pattern such as 'hsn*', or a subnet (default the fastest that peers reach)")
	f.Var(&c.Wire, "wire", "plain sends copies between nodes unencrypted, for less processor time; all agents need the same")
	f.StringVar(&c.Listen, "listen", c.Listen, "HOST:PORT for control, with data on PORT+1; port 0 picks both")
	f.StringVar(&c.Advertise, "advertise", "", "the host name or IP address at which other nodes reach this one (default that of --listen, or --host)")
	f.StringVar(&c.Allocation, "allocation", c.Allocation, "an ID that changes when the job gets new nodes (default from Slurm)")
	f.BoolVar(&c.Keeper, "keeper", false, "run no ranks: only hold and drain what another allocation hands over")
	f.BoolVar(&c.TakeOver, "take-over", false, "if another allocation is using the store, wait until it hands the job over")
	f.IntVar(&c.Nodes, "nodes", 0, "how many nodes the allocation has, if known")
	f.BoolVar(&c.Tethered, "tethered", false, "end when standard input does, as kedge run's agents do")
	_ = f.MarkHidden("tethered")
	f.StringVar(&tethered.Launches, "launches", "", "how the names of the launches begin that it ends if kedge run is lost")
	_ = f.MarkHidden("launches")
	f.StringVar(&tethered.Notify, "notify-if-lost", "", "the command that is then to hear of it")
	_ = f.MarkHidden("notify-if-lost")
	f.BoolVar(&surveyed, "say-domain", false, "print the domain of --name, and exit")
	_ = f.MarkHidden("say-domain")
	f.StringVar(&seat, "spare-of", "", "the ensemble whose spare this node was, and of which it serves only one member")
	_ = f.MarkHidden("spare-of")
	root.AddCommand(cmd)
}
