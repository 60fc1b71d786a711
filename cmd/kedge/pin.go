package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var note string
	var by stepOption
	cmd := addConsoleCommand(&cobra.Command{
		Use:   "pin {ID | --step N}",
		Short: "Keep a checkpoint until it is unpinned",
		Long: `Keep a checkpoint until it is unpinned. If it is not durable yet, it gets a turn to be drained.

With no agents running, it pins a checkpoint that the store has.`,
		Example: "  kedge pin --store /scratch/job1 --step 36000 --note 'end of spin-up'",
		Args:    by.exactlyOne,
	}, usualTimeout, func(ctx context.Context, c *console.Console, id uint64) error {
		id, err := by.resolve(id, func(step int64) (uint64, error) { return c.FindStep(ctx, step, false) })
		if err != nil {
			return err
		}
		return c.Pin(ctx, id, note)
	})
	by.addTo(cmd, "pin the checkpoint of step `N`")
	cmd.Flags().StringVar(&note, "note", "", "why it is kept, for kedge list")
}
