package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var storeOnly bool
	addConsoleCommand(&cobra.Command{
		Use:   "list",
		Short: "List the checkpoints that are kept, oldest first",
		Long: `List the checkpoints that are kept, oldest first.

A saved checkpoint survives the loss of any one domain. A durable one is in the
store too. If no cluster runs, the durable ones are listed from the store.
KEPT FOR gives each reason why a checkpoint is not deleted.`,
		Example: `  kedge list --store /scratch/job1
  kedge list --json | jq '.[-1].step'`,
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error {
		return c.List(ctx, storeOnly)
	}).Flags().BoolVar(&storeOnly, "store-only", false, "read the store, and do not look for a cluster")
}
