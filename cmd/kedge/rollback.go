package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	addConsoleCommand(&cobra.Command{
		Use:   "rollback ID",
		Short: "Go back to an older checkpoint",
		Long: `Go back to an older checkpoint: its data is committed again under a new ID.

The current run can commit nothing more, and the next one restores that data.
Pin any newer checkpoint that you want to keep.`,
		Example: "  kedge rollback --store /scratch/job1 1000000042",
		Args:    cobra.ExactArgs(1),
	}, usualTimeout, func(ctx context.Context, c *console.Console, id uint64) error { return c.Rollback(ctx, id) })
}
