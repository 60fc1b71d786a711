package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var storeOnly bool
	var by stepOption
	cmd := addConsoleCommand(&cobra.Command{
		Use:   "verify [ID | --step N]",
		Short: "Read every copy of the checkpoints, and mend damaged ones",
		Long: `Read every copy of one checkpoint or of all, and mend damaged ones from good ones.
A lost checkpoint whose files are back is found again.

If no cluster runs, the store's copies are read from here and nothing is mended.
The exit status is 7 if damage is left or a checkpoint is lost, and 8 if copies
were merely out of reach.`,
		Example: `  kedge verify --store /scratch/job1
  kedge verify --store /archive/job1-copy --store-only --step 36000`,
		Args: by.atMostOne,
	}, 0, func(ctx context.Context, c *console.Console, id uint64) error {
		id, err := by.resolve(id, func(step int64) (uint64, error) { return c.FindStep(ctx, step, storeOnly) })
		if err != nil {
			return err
		}
		return c.Verify(ctx, id, storeOnly)
	})
	by.addTo(cmd, "verify only the checkpoint of step `N`")
	cmd.Flags().BoolVar(&storeOnly, "store-only", false, "read the store's copies from here, and do not look for a cluster")
}
