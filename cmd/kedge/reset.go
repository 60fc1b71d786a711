package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var yes bool
	addConsoleCommand(&cobra.Command{
		Use:   "reset",
		Short: "Delete every checkpoint, so that the job starts over",
		Long: `Delete every checkpoint, pinned ones too, so that the job starts over.

On a terminal it asks first. Anywhere else it needs --yes. It needs no agents.
It leaves a program's own restart files and outputs alone.`,
		Example: `  kedge reset --store /scratch/job1
  kedge reset --yes`,
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error {
		return c.Reset(ctx, yes)
	}).Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
}
