package main

import (
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/lab/scale"
)

func benchScaleCommand() *cobra.Command {
	config := scale.Config{Bytes: 1 << 20}
	cmd := &cobra.Command{
		Use:   "scale",
		Short: "Many real agents under a lagging drain, lost racks, a slow node and a cold restore",
		Example: `  kedge bench scale --nodes 1000 --interval 5s
  kedge bench scale --nodes 1000 --drains 0
  kedge bench scale --nodes 248 --knee 32 --store-only`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return scale.Run(cmd.Context(), config, cmd.OutOrStdout()) },
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "", "work in a new directory under this one (default: the temporary directory)")
	flags.IntVar(&config.Nodes, "nodes", 128, "agents, each with one rank")
	flags.IntVar(&config.RackSize, "rack-size", 32, "nodes in a rack")
	flags.Var((*units.Size)(&config.Bytes), "size", "each rank's state")
	flags.DurationVar(&config.Interval, "interval", 2*time.Second, "between checkpoints; the store is set to drain one in 6.7 of these")
	flags.IntVar(&config.Drains, "drains", 2, "drains to watch before any fault; 0 measures only start-up and idle use")
	flags.IntVar(&config.Knee, "knee", 64, "transfers at once above which the store slows down")
	flags.DurationVar(&config.Latency, "latency", 0, "of each operation of the store")
	flags.BoolVar(&config.StoreOnly, "store-only", false, "measure only the lagging drain and the cold restores")
	return cmd
}
