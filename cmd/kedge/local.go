package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/launch/local"
)

func init() {
	var dir string
	cmd := &cobra.Command{
		Use:   "local",
		Short: "Run a cluster of agents on this machine",
		Long: `Run a cluster of real agents and a throttled store on this machine.

Nodes and racks count from 0, and each rack holds consecutive nodes. A node's
disk is DIR/node3/, the store is DIR/store/ and the logs are in DIR/logs/.`,
		Example: `  kedge local up --dir /var/tmp/k --nodes 8 --racks 4
  mpirun -n 16 kedge local exec --dir /var/tmp/k -- ./model
  kedge local kill --dir /var/tmp/k --wipe rack1
  kedge local down --dir /var/tmp/k`,
	}
	cmd.PersistentFlags().StringVar(&dir, "dir", "", "the cluster's directory (required)")
	cmd.AddCommand(localUpCommand(&dir), localExecCommand(&dir), &cobra.Command{
		Use:     "down",
		Short:   "Stop the cluster and its ranks; the disks and the store stay",
		Example: "  kedge local down --dir /var/tmp/k",
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return local.Down(dir) },
	}, &cobra.Command{
		Use:   "shell HOST COMMAND",
		Short: "Stand in for ssh, so that kedge run can have any hosts on this machine",
		Example: `  kedge run --shell "kedge local shell --dir /var/tmp/k" --hosts a1,a2 -- ./model &
  kedge run --shell "kedge local shell --dir /var/tmp/k" --hosts b1,b2 --take-over -- ./model`,
		Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error { return local.Shell(dir, args[0], args[1]) },
	})
	cmd.AddCommand(localFaultCommands(&dir)...)
	root.AddCommand(cmd)
}

func localUpCommand(dir *string) *cobra.Command {
	var cfg local.Config
	cmd := &cobra.Command{
		Use:   "up [flags] [-- AGENT_FLAGS]",
		Short: "Start a cluster, and return when it is ready",
		Long:  "Start a cluster as a new allocation. Disks and a store that are already in the directory are kept.",
		Example: `  kedge local up --dir /var/tmp/k --nodes 8 --racks 4 --store-rate 100MB/s --memory 1GiB
  kedge local up --dir /var/tmp/k --rack-sizes 4,2,1 --spares 2 -- --interval 10s`,
		Args: onlyAfterDash,
		RunE: func(cmd *cobra.Command, args []string) error {
			cfg.Dir, cfg.AgentArgs = *dir, append(cfg.AgentArgs, args...)
			cluster, err := local.Up(cmd.Context(), cfg)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%d nodes are up in %s\n", len(cluster.Nodes()), cluster.Dir())
			return err
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&cfg.Nodes, "nodes", 8, "working nodes")
	flags.IntVar(&cfg.Racks, "racks", 0, "failure domains (default 4, or one for each node if that is fewer)")
	flags.IntSliceVar(&cfg.RackSizes, "rack-sizes", nil, "nodes in each rack, in place of --nodes and --racks")
	flags.IntVar(&cfg.Spares, "spares", 0, "more nodes, in a rack of their own, on which exec places no rank")
	flags.BoolVar(&cfg.Diskless, "diskless", false, "keep checkpoints in memory and in the store only")
	flags.StringVar(&cfg.Memory, "memory", "", "each agent's memory cap, such as 1GiB")
	flags.StringVar(&cfg.Disk, "disk", "", "each agent's disk cap")
	flags.IntVar(&cfg.Keep, "keep", 0, "saved checkpoints to keep (default: the agent's)")
	flags.Func("keep-durable", retention.Usage+" (default: the agent's)", func(rule string) error {
		cfg.AgentArgs = append(cfg.AgentArgs, "--keep-durable", rule)
		_, err := retention.Parse(rule)
		return err
	})
	flags.IntVar(&cfg.Copies, "copies", 0, "domains that hold each shard (default: the agent's)")
	flags.DurationVar(&cfg.RestoreWait, "restore-wait", 0, "how long a restore waits for unreachable nodes (default 10s)")
	flags.StringVar(&cfg.StoreRate, "store-rate", "", "the store's bandwidth, such as 100MB/s (default: no limit)")
	flags.BoolVar(&cfg.PlainStore, "plain-store", false, "use DIR/store as a directory, with no server")
	flags.StringVar(&cfg.Store, "store-at", "", "use this store, and not DIR/store: a directory or an s3:// URL")
	flags.StringVar(&cfg.Binary, "binary", "", "the kedge program for agents and store (default: this one)")
	cmd.MarkFlagsMutuallyExclusive("store-at", "plain-store")
	cmd.MarkFlagsMutuallyExclusive("store-at", "store-rate")
	cmd.MarkFlagsMutuallyExclusive("rack-sizes", "nodes")
	cmd.MarkFlagsMutuallyExclusive("rack-sizes", "racks")
	return cmd
}

func localExecCommand(dir *string) *cobra.Command {
	var rotate int
	cmd := &cobra.Command{
		Use:   "exec [flags] -- COMMAND",
		Short: "Run a command, or one rank of a job, on the cluster",
		Long: `Under mpirun or srun, rank r runs on node (r*nodes/ranks + K) % nodes, where K is --rotate.
Outside a launcher, the command is only pointed at the cluster, through node K.`,
		Example: `  mpirun -n 16 kedge local exec --dir /var/tmp/k -- ./model
  kedge local exec --dir /var/tmp/k -- kedge status`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			cluster, err := local.Open(*dir)
			if err != nil {
				return err
			}
			return cluster.Exec(rotate, args)
		},
	}
	cmd.Flags().SetInterspersed(false)
	cmd.Flags().IntVar(&rotate, "rotate", 0, "move every rank along by this many nodes")
	return cmd
}

func localFaultCommands(dir *string) []*cobra.Command {
	var wipe bool
	command := func(verb, short string, act func(context.Context, *local.Cluster, []string) error) *cobra.Command {
		return &cobra.Command{
			Use:     verb + " [flags] TARGET...",
			Short:   short,
			Long:    short + ".\nA target is a node (node3), a rack (rack1), store, or all: every node, but not the store.",
			Example: "  kedge local " + verb + " --dir /var/tmp/k rack1 node7",
			Args:    cobra.MinimumNArgs(1),
			RunE: func(cmd *cobra.Command, targets []string) error {
				cluster, err := local.Open(*dir)
				if err != nil {
					return err
				}
				if wipe {
					if err := cluster.Wipe(targets...); err != nil {
						return err
					}
				}
				return act(cmd.Context(), cluster, targets)
			},
		}
	}
	kill := command("kill", "Kill nodes and their ranks, or the store",
		func(_ context.Context, c *local.Cluster, targets []string) error { return c.Kill(targets...) })
	kill.Flags().BoolVar(&wipe, "wipe", false, "also empty their disks")
	start := command("start", "Start killed nodes or the store again, and return when their sockets answer",
		func(ctx context.Context, c *local.Cluster, targets []string) error { return c.Start(ctx, targets...) })
	start.Flags().BoolVar(&wipe, "wipe", false, "first kill them and empty their disks")
	return []*cobra.Command{kill, start,
		command("freeze", "Stop nodes and their ranks, or the store, with connections left open",
			func(_ context.Context, c *local.Cluster, targets []string) error { return c.Freeze(targets...) }),
		command("thaw", "Let frozen nodes or the store go on",
			func(_ context.Context, c *local.Cluster, targets []string) error { return c.Thaw(targets...) }),
	}
}

// onlyAfterDash allows arguments after "--", and no others.
func onlyAfterDash(cmd *cobra.Command, args []string) error {
	if dash := cmd.ArgsLenAtDash(); dash >= 0 {
		args = args[:dash]
	}
	return cobra.NoArgs(cmd, args)
}
