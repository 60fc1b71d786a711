package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	addConsoleCommand(&cobra.Command{
		Use:     "halt",
		Short:   "Advise the run to take a last checkpoint and exit",
		Long:    "Advise the run to take a last checkpoint and exit. Under \"kedge run\" that checkpoint is then drained.",
		Example: "  kedge halt --store /scratch/job1",
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error { return c.Halt(ctx) })
}
