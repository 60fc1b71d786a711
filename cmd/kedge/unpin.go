package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	addConsoleCommand(&cobra.Command{
		Use:     "unpin ID",
		Short:   "Let a pinned checkpoint be deleted",
		Long:    "Let a pinned checkpoint be deleted. Unless it is among the newest, that happens at once. It needs no agents.",
		Example: "  kedge unpin --store /scratch/job1 1000000042",
		Args:    cobra.ExactArgs(1),
	}, usualTimeout, func(ctx context.Context, c *console.Console, id uint64) error { return c.Unpin(ctx, id) })
}
