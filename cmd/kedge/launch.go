package main

import (
	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/run/script"
)

func init() {
	var helper bool
	cmd := &cobra.Command{
		Use:   "launch [--helper] -- COMMAND...",
		Short: "In a job's script, start ranks on the nodes that kedge run has chosen",
		Long: `In a job's script, start ranks on the nodes that kedge run has chosen.

COMMAND is srun, mpirun or mpiexec with its arguments, which must name no hosts.
Outside kedge run, it is run as it is.`,
		Example: `  kedge launch -- srun ./model
  kedge launch -- mpirun -n 48 ./ocean : -n 16 ./ice
  kedge launch --helper -- srun -n 1 ./monitor &`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return script.Step(args, helper) },
	}
	cmd.Flags().BoolVar(&helper, "helper", false, "this is not the model, so a signal to its Slurm step does not mean that the job was stopped")
	cmd.Flags().SetInterspersed(false)
	root.AddCommand(cmd)
}
