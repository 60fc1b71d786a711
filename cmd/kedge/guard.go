package main

import (
	"context"
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/node/agent"
	"halyard.example/kedge/internal/run/guard"
)

// `kedge run` starts this on other nodes of its Slurm job.
func init() {
	var retried bool
	cmd := &cobra.Command{
		Use: "guard NODE STORE ENSEMBLE", Hidden: true, Args: cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			signals := make(chan os.Signal, 1)
			signal.Notify(signals, agent.Endings...)
			return slurm.Guard(context.WithoutCancel(cmd.Context()), args[0], retried, cmd.InOrStdin(), signals, func(ctx context.Context) {
				if args[1] != "" {
					guard.Drain(ctx, args[1], args[2])
				}
			})
		},
	}
	cmd.Flags().BoolVar(&retried, "retried", false, "a workflow tool submits the job again")
	root.AddCommand(cmd)
}
