package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var missed bool
	var by stepOption
	cmd := addConsoleCommand(&cobra.Command{
		Use:   "unpin {ID | --step N | --missed}",
		Short: "Let a pinned checkpoint be deleted",
		Long: `Let a pinned checkpoint be deleted. Unless --keep or the store's rule keeps it, that happens at once. It needs no agents.
If several pins have the same step, name one by its ID.

After a KEDGE_PIN was skipped, kedge run does not exit with 0 until that step is pinned, or given up with --missed.`,
		Example: "  kedge unpin --store /scratch/job1 --step 36000",
		Args: func(cmd *cobra.Command, args []string) error {
			if missed {
				return cobra.MaximumNArgs(0)(cmd, args)
			}
			return by.exactlyOne(cmd, args)
		},
	}, usualTimeout, func(ctx context.Context, c *console.Console, id uint64) error {
		if missed {
			return c.GiveUpMissed(ctx)
		}
		id, err := by.resolve(id, func(step int64) (uint64, error) { return c.FindPin(ctx, step) })
		if err != nil {
			return err
		}
		return c.Unpin(ctx, id)
	})
	by.addTo(cmd, "unpin the checkpoint of step `N`")
	cmd.Flags().BoolVar(&missed, "missed", false, "give up the pins that were skipped")
	cmd.MarkFlagsMutuallyExclusive("step", "missed")
}
