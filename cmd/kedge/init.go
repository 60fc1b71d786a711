package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
	"halyard.example/kedge/internal/store/setup"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "init STORE",
		Short: "Make the store for a new job",
		Long: `Make the store for a new job, in a directory that all nodes share or at a server's URL.

Run it once, as the job's user, before you submit the job. Nothing else makes a
store, so a job whose store is purged or not mounted never starts over by itself.

It tries each thing that a store must be able to do, and names what is missing.
It fails on an existing store, and on what a purge has left of one.`,
		Example: `  kedge init /scratch/job1
  kedge run --store /scratch/job1 -- srun ./model`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := setup.InitAt(cmd.Context(), args[0]); err != nil {
				return err
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), console.Printable("made the store "+args[0]))
			return err
		},
	})
}
