package main

import (
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/lab/scale"
)

func benchStoreCommand() *cobra.Command {
	config := scale.StoreConfig{Config: scale.Config{Bytes: 128 << 20, Rate: 100e6, Interval: 100 * time.Millisecond}}
	cmd := &cobra.Command{
		Use:   "store",
		Short: "The share of a throttled store's rate that a drain and a cold restore get",
		Example: `  kedge bench store --latency 50ms
  kedge bench store --nodes 256 --ranks-per-node 1 --size 1MiB --rate 12MB/s
  kedge bench store --mount /lustre/me/empty --rate 2GB/s`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return scale.RunStore(cmd.Context(), config, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "", "work in a new directory under this one (default: the temporary directory)")
	flags.IntVar(&config.Nodes, "nodes", 4, "agents")
	flags.IntVar(&config.RanksPerNode, "ranks-per-node", 4, "ranks on each")
	flags.Var((*units.Size)(&config.Bytes), "size", "each rank's state, which does not compress")
	flags.BoolVar(&config.Diskless, "diskless", false, "give the nodes no disk")
	flags.IntVar(&config.Drains, "drains", 2, "drains before the restore")
	flags.Var((*units.Rate)(&config.Rate), "rate", "the store's bandwidth")
	flags.DurationVar(&config.Latency, "latency", 0, "of each operation of the store")
	flags.IntVar(&config.Knee, "knee", 64, "transfers at once above which the store slows down")
	flags.StringVar(&config.Mount, "mount", "", "an empty directory to use in place of the test store, and leave full; --rate says what it can take")
	flags.StringVar(&config.Binary, "agents", "", "another build's kedge program, to run the agents and the store")
	cmd.MarkFlagsMutuallyExclusive("mount", "latency")
	cmd.MarkFlagsMutuallyExclusive("mount", "knee")
	return cmd
}
