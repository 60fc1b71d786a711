package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var from string
	addConsoleCommand(&cobra.Command{
		Use:   "recover",
		Short: "Rebuild the store's log, or go on without nodes that are gone for good",
		Long: `Rebuild the store's log, or go on without nodes that are gone for good.

Agents do not start on a store whose log is missing or damaged, or is older or newer
than its data, as in a backup. This lists every whole checkpoint again, and deletes
nothing. The job resumes from the newest. Run it after any backup is put back, before
the agents start. It then pins every checkpoint, and later work that the nodes bring,
and makes later IDs rise above those that the backup does not know of.

If a purge has taken all the store's files, run it with --from on one of the job's
nodes. The job then goes on from the nodes' copies.

A cluster that restarts with under half of its nodes waits for the others, as
they may still be running the job. Make sure that they are not, then recover.
It lists the checkpoints that the remaining nodes and the store hold.`,
		Example: `  kedge recover --store /scratch/job1
  kedge recover --store /scratch/job1 --from /local/kedge/store-3f2a91c07be45d18`,
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error {
		if from != "" {
			if err := c.Refound(ctx, from); err != nil {
				return err
			}
		}
		return c.Recover(ctx)
	}).Flags().StringVar(&from, "from", "", "for a store with no log: its store-* directory under this node's --dir")
}
