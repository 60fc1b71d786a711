package main

import (
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/lab/demo"
)

func init() {
	cfg := demo.Config{Bytes: 32 << 20}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch an ocean model survive a lost rack and a new allocation",
		Long: `Start 16 nodes on this machine and run an ocean model on them. Kill a rack and
resume; then stop, drain, wipe every node and resume from the store. The result
must match an uninterrupted run. It takes under a minute and needs no privilege.`,
		Example: "  kedge demo\n  kedge demo --dir /scratch",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return demo.Run(cmd.Context(), cfg, cmd.OutOrStdout()) },
	}
	cmd.Flags().StringVar(&cfg.Dir, "dir", "", "work in a new directory under this one, on a disk (default: the temporary directory)")
	cmd.Flags().DurationVar(&cfg.Interval, "interval", 750*time.Millisecond, "time between checkpoints; the demo lasts about 50 of them")
	cmd.Flags().Var((*units.Size)(&cfg.Bytes), "size", "the model's state, on all ranks together")
	root.AddCommand(cmd)
}
