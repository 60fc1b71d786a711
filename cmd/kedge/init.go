package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/ops/console"
	"halyard.example/kedge/internal/store"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "init STORE",
		Short: "Make the store for a new job",
		Long: `Make the store for a new job, in a directory that all nodes share or at s3://BUCKET/PREFIX.

Run it once, as the job's user, before you submit the job. Nothing else makes a
store, so a job whose store is purged or not mounted never starts over by itself.

It tries each thing that a store must be able to do, and names what is missing.
It fails on an existing store, on what a purge has left of one, on a file whose name
Kedge needs, and below a mount point of /etc/fstab that is not mounted.

The bucket must exist, and AWS_ENDPOINT_URL must name its server. The key that controls
the agents is kept outside it, in $KEDGE_KEY_FILE or else ~/.kedge/key.pem.`,
		Example: `  kedge init /scratch/job1
  kedge run --store /scratch/job1 -- srun ./model`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := store.CheckNotRemote(args[0]); err != nil {
				return err
			}
			st, err := store.Open(args[0])
			if err != nil {
				return err
			}
			defer st.Close()
			keyFile, err := creds.Prepare(cmd.Context(), st)
			if err == nil {
				err = setup.Init(cmd.Context(), st)
			}
			if err != nil {
				return err
			}
			made := "made the store " + args[0]
			if keyFile != "" {
				made += "; every node of the job needs the key in " + keyFile
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), console.Printable(made))
			return err
		},
	})
}
