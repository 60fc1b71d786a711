package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	addConsoleCommand(&cobra.Command{
		Use:   "clean",
		Short: "Free the nodes' disks once a job is finished",
		Long: `Make the newest checkpoint and every pin durable, read back from the store each
checkpoint that the nodes keep copies of, and then delete those copies.

Older checkpoints that are neither durable nor pinned are deleted. The job can still
resume, from the store. Run it while the agents are up and no run is going on.`,
		Example: `  mpirun ./model && kedge clean --store /scratch/job1`,
	}, 0, func(ctx context.Context, c *console.Console, _ uint64) error { return c.Clean(ctx) })
}
