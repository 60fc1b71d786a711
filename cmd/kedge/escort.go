package main

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/launch/escort"
	"halyard.example/kedge/internal/node/snapshot"
)

// srun starts a job's tasks through this. It gets here only once the program has succeeded after a signal.
func init() {
	root.AddCommand(&cobra.Command{
		Use: "escort JOB-NAME PROGRAM...", Hidden: true, Args: cobra.MinimumNArgs(2), DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error {
			return escort.Report(cmp.Or(os.Getenv("KEDGE_SOCKET"), snapshot.SocketFor(os.Getenv("KEDGE_STORE"))))
		},
	})
}
