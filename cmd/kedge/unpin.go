package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var missed bool
	addConsoleCommand(&cobra.Command{
		Use:   "unpin {ID | --missed}",
		Short: "Let a pinned checkpoint be deleted",
		Long: `Let a pinned checkpoint be deleted. Unless --keep or the store's rule keeps it, that happens at once. It needs no agents.

After a KEDGE_PIN was skipped, kedge run does not exit with 0 until that step is pinned, or given up with --missed.`,
		Example: "  kedge unpin --store /scratch/job1 1000000042",
		Args: func(cmd *cobra.Command, args []string) error {
			if missed {
				return cobra.MaximumNArgs(0)(cmd, args)
			}
			return cobra.ExactArgs(1)(cmd, args)
		},
	}, usualTimeout, func(ctx context.Context, c *console.Console, id uint64) error {
		if missed {
			return c.GiveUpMissed(ctx)
		}
		return c.Unpin(ctx, id)
	}).Flags().BoolVar(&missed, "missed", false, "give up the pins that were skipped")
}
