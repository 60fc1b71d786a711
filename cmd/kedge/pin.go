package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var note string
	addConsoleCommand(&cobra.Command{
		Use:   "pin ID",
		Short: "Keep a checkpoint until it is unpinned",
		Long: `Keep a checkpoint until it is unpinned. If it is not durable yet, it gets a turn to be drained.

With no agents running, it pins a checkpoint that the store has.`,
		Example: "  kedge pin --store /scratch/job1 1000000042 --note 'end of spin-up'",
		Args:    cobra.ExactArgs(1),
	}, usualTimeout, func(ctx context.Context, c *console.Console, id uint64) error {
		return c.Pin(ctx, id, note)
	}).Flags().StringVar(&note, "note", "", "why it is kept, for kedge list")
}
