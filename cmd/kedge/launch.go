package main

import (
	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/run"
)

func init() {
	cmd := &cobra.Command{
		Use:   "launch -- COMMAND...",
		Short: "In a job's script, start ranks on the nodes that kedge run has chosen",
		Long: `In a job's script, start ranks on the nodes that kedge run has chosen.

COMMAND is srun, mpirun or mpiexec with its arguments, which must name no hosts.
Outside kedge run, it is run as it is.`,
		Example: `  kedge launch -- srun ./model
  kedge launch -- mpirun -n 48 ./ocean : -n 16 ./ice`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return run.Step(args) },
	}
	cmd.Flags().SetInterspersed(false)
	root.AddCommand(cmd)
}
