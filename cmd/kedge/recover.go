package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	addConsoleCommand(&cobra.Command{
		Use:   "recover",
		Short: "Rebuild the store's log, or go on without nodes that are gone for good",
		Long: `Rebuild the store's log, or go on without nodes that are gone for good.

Agents do not start on a store whose log is missing or damaged, or is older or newer
than its data, as in a backup. This lists every whole checkpoint again, pins those
that might have been pinned, and deletes nothing. The job resumes from the newest.

A cluster that restarts with under half of its nodes waits for the others, as
they may still be running the job. Make sure that they are not, then recover.
It lists the checkpoints that the remaining nodes and the store hold.`,
		Example: "  kedge recover --store /scratch/job1",
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error { return c.Recover(ctx) })
}
