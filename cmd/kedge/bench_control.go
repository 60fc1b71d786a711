package main

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/lab/swarm"
)

func benchControlCommand() *cobra.Command {
	var config swarm.Config
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "control",
		Short:   "The real leader and Raft group under thousands of emulated agents",
		Example: "  kedge bench control --nodes 8192 --rack-size 128 --cores 1",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result, err := swarm.Measure(cmd.Context(), config)
			if asJSON && result != nil { // what was measured before a failure is worth having
				return errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(result))
			} else if err != nil {
				return err
			}
			return result.WriteText(cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "", "work in a new directory under this one (default: the temporary directory)")
	flags.IntVar(&config.Nodes, "nodes", 2048, "emulated agents; each takes a file descriptor")
	flags.IntVar(&config.RackSize, "rack-size", 32, "nodes in each rack")
	flags.IntVar(&config.RanksPerNode, "ranks-per-node", 128, "ranks that each stands for")
	flags.IntVar(&config.Repeats, "repeats", 5, "checkpoints to time")
	flags.DurationVar(&config.Pause, "pause", time.Second, "time that each of a checkpoint's four stages takes")
	flags.DurationVar(&config.Interval, "interval", 0, "measure only the leader's average load, with one checkpoint in this time")
	flags.IntVar(&config.Cores, "cores", 0, "cores that the leader may use (default: all)")
	flags.IntVar(&config.Keep, "keep", 0, "measure only the leader's memory, once it keeps this many checkpoints")
	flags.BoolVar(&config.Durable, "durable", false, "with --keep: the store keeps them, and not the nodes")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
