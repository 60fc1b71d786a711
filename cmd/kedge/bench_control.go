package main

import (
	"encoding/json"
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
		Example: "  kedge bench control --nodes 10000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result, err := swarm.Measure(cmd.Context(), config)
			if err != nil {
				return err
			} else if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
			}
			return result.WriteText(cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "", "work in a new directory under this one (default: the temporary directory)")
	flags.IntVar(&config.Nodes, "nodes", 2048, "emulated agents, in racks of 32; each takes a file descriptor")
	flags.IntVar(&config.RanksPerNode, "ranks-per-node", 128, "ranks that each stands for")
	flags.IntVar(&config.Repeats, "repeats", 5, "checkpoints, and restores")
	flags.DurationVar(&config.Pause, "pause", time.Second, "time between a checkpoint's reports")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
