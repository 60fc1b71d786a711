package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var watch, nodes bool
	var every time.Duration
	flags := addConsoleCommand(&cobra.Command{
		Use:   "status",
		Short: "Show whether the run is safe, why checkpoints are skipped, and which node is to blame",
		Example: `  kedge status --store /scratch/job1
  kedge status --watch
  kedge status --json | jq .summary.if_a_domain_dies`,
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error {
		if watch {
			return c.Watch(ctx, nodes, every)
		}
		return c.Status(ctx, nodes)
	}).Flags()
	flags.BoolVar(&nodes, "nodes", false, "print a line for each node instead")
	flags.BoolVarP(&watch, "watch", "w", false, "repeat until interrupted")
	flags.DurationVar(&every, "every", 0, "how often --watch looks (default 2s on a terminal, else 1m)")
}
