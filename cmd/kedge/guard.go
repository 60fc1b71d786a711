package main

import (
	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/launch/slurm"
)

// `kedge run` starts this on two other nodes of its Slurm job.
func init() {
	root.AddCommand(&cobra.Command{
		Use: "guard NODE", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return slurm.Guard(cmd.Context(), args[0], cmd.InOrStdin())
		},
	})
}
