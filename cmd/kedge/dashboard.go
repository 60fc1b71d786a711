package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
	"halyard.example/kedge/internal/ops/dashboard"
)

func init() {
	var listen, tokenFile string
	flags := addConsoleCommand(&cobra.Command{
		Use:   "dashboard",
		Short: "Serve a read-only page and Prometheus metrics",
		Long: `Serve a read-only page, and Prometheus metrics at /metrics, until interrupted.

It listens on loopback and needs a token, because other users share login nodes.
The address that it prints includes the token. It follows the leader, and outlasts
the job's allocations.`,
		Example: `  kedge dashboard --store /scratch/job1
  ssh -t -L 7410:127.0.0.1:7410 login1 kedge dashboard --store /scratch/job1 --listen 127.0.0.1:7410
  kedge dashboard --listen 127.0.0.1:7410 --token-file ~/.kedge-token`,
	}, dashboard.LookTimeout, func(ctx context.Context, c *console.Console, _ uint64) error {
		return c.Dashboard(ctx, listen, tokenFile)
	}).Flags()
	flags.StringVar(&listen, "listen", "127.0.0.1:0", "HOST:PORT to serve on; port 0 picks one")
	flags.StringVar(&tokenFile, "token-file", "", "keep the token in this file, created if absent (default a new token each time)")
}
