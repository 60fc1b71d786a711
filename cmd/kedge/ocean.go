package main

import (
	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/lab/ocean"
)

func init() {
	cfg := ocean.Defaults()
	cmd := &cobra.Command{
		Use:   "ocean",
		Short: "Run one rank of a small ocean model that checkpoints with Kedge",
		Long: `Run one rank of a shallow-water model. It resumes from the newest checkpoint if
there is one. Rank 0 prints events as JSON lines, and at the end a digest of the
whole state, which depends only on the grid, the seed and the step.`,
		Example: `  kedge ocean --mode none --steps 200
  mpirun -n 8 kedge local exec --dir /var/tmp/k -- kedge ocean --steps 5000 --every 500`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return ocean.Run(cmd.Context(), cfg, cmd.OutOrStdout()) },
	}
	cfg.Bind(cmd.Flags())
	root.AddCommand(cmd)
}
