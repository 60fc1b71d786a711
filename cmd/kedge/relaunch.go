package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	addConsoleCommand(&cobra.Command{
		Use:   "relaunch",
		Short: "Stop the job and launch it again in the same allocation, as for a new binary",
		Long: `Have "kedge run" stop the job at a checkpoint, and run its command again in the same
allocation. No work is lost, and nothing waits for the store or the queue.`,
		Example: "  mv model.new model && kedge relaunch --store /scratch/job1",
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error { return c.Relaunch(ctx) })
}
