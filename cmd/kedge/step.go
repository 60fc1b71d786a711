package main

import (
	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/launch"
)

// A script under `kedge run` reaches srun and sbatch through these.
func init() {
	root.AddCommand(&cobra.Command{
		Use: "step DIR SRUN ARGS...", Hidden: true, Args: cobra.MinimumNArgs(2), DisableFlagParsing: true,
		RunE: func(_ *cobra.Command, args []string) error { return launch.Step(args[0], args[1], args[2:]) },
	}, &cobra.Command{
		Use: "submit BIN [SET BEFORE]... -- ARGS...", Hidden: true, Args: cobra.MinimumNArgs(2), DisableFlagParsing: true,
		RunE: func(_ *cobra.Command, args []string) error { return launch.Submit(args[0], args[1:]) },
	})
}
