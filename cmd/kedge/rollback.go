package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var by stepOption
	var pinNewer bool
	cmd := addConsoleCommand(&cobra.Command{
		Use:   "rollback {ID | --step N}",
		Short: "Go back to an older checkpoint",
		Long: `Go back to an older checkpoint: its data is committed again under a new ID.

The current run can commit nothing more, and the next one restores that data.
If the store lacks that data, the command first waits for its drain.
Newer checkpoints are deleted as the job goes on, unless they are pinned.
With no agents running, it goes back to a checkpoint that the store has.
--step takes a checkpoint that was passed over only if running agents know that the job
has not reached that step again. Otherwise, give its ID.`,
		Example: `  kedge rollback --store /scratch/job1 538812345000042
  kedge rollback --step 36000 --pin-newer`,
		Args: by.exactlyOne,
	}, 0, func(ctx context.Context, c *console.Console, id uint64) error {
		return c.Rollback(ctx, id, by.step, pinNewer)
	})
	by.addTo(cmd, "go back to the checkpoint of step `N`")
	cmd.Flags().BoolVar(&pinNewer, "pin-newer", false, "pin the checkpoints that it leaves behind")
}
