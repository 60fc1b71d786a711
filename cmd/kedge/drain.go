package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var wait bool
	addConsoleCommand(&cobra.Command{
		Use:   "drain",
		Short: "Copy the newest checkpoint to the store next",
		Example: `  kedge drain --store /scratch/job1
  mpirun ./model; kedge drain --wait --timeout 40m`,
	}, 0, func(ctx context.Context, c *console.Console, _ uint64) error {
		return c.Drain(ctx, wait)
	}).Flags().BoolVar(&wait, "wait", false, "return only when it is durable")
}
