package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var without []string
	addConsoleCommand(&cobra.Command{
		Use:   "restore-plan",
		Short: "Say which checkpoint a restore would use, from where and why",
		Long: `Say which checkpoint a restore would use, from where and why. Nothing is changed.

The exit status is 8 if the restore would fail.`,
		Example: `  kedge restore-plan --store /scratch/job1
  kedge restore-plan --without rack3 --without 'node[10-12]'`,
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error {
		return c.PlanRestore(ctx, without)
	}).Flags().StringArrayVar(&without, "without", nil, "assume that these `nodes or racks` are dead, with their disks")
}
