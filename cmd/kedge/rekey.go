package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	addConsoleCommand(&cobra.Command{
		Use:   "rekey",
		Short: "Give a job in a bucket a new key, if its key's file is lost",
		Long: `Give a job in a bucket a new key, if its key's file is lost.

The key that controls the agents lies outside the bucket, in $KEDGE_KEY_FILE or
else ~/.kedge/key.pem. This makes that file if it is missing, and tells the store
that it is the job's. Stop the agents first. Every checkpoint stays, in the store
and on the nodes.`,
		Example: `  kedge rekey --store s3://checkpoints/job1`,
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error { return c.Rekey(ctx) })
}
