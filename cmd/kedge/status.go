package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/console"
)

func init() {
	addConsoleCommand(&cobra.Command{
		Use:     "status",
		Short:   "Show whether the run is safe",
		Example: "  kedge status --store /scratch/job1",
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error { return c.Status(ctx) })
}
