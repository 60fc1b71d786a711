package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	addConsoleCommand(&cobra.Command{
		Use:   "recover",
		Short: "Go on without nodes that are gone for good",
		Long: `Go on without nodes that are gone for good, or past a damaged entry of the store log.

A cluster that restarts with under half of its nodes waits for the others, as
they may still be running the job. Make sure that they are not, then recover.
It lists the checkpoints that the remaining nodes and the store hold.`,
		Example: "  kedge recover --store /scratch/job1",
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error { return c.Recover(ctx) })
}
