package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/launch"
	"halyard.example/kedge/internal/launch/slurm"
)

// `kedge run` starts this on other nodes of its Slurm job.
func init() {
	root.AddCommand(&cobra.Command{
		Use: "guard NODE STORE", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return slurm.Guard(cmd.Context(), args[0], cmd.InOrStdin(), func(ctx context.Context) {
				if args[1] != "" {
					launch.DrainOrphaned(ctx, args[1])
				}
			})
		},
	})
}
