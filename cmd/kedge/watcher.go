package main

import (
	"os"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/launch/watched"
)

// `kedge run --watch` starts this on each working node.
func init() {
	root.AddCommand(&cobra.Command{
		Use: "watcher NODE", Hidden: true, Args: cobra.ExactArgs(1),
		Run: func(cmd *cobra.Command, args []string) {
			watched.Serve(cmd.Context(), args[0], os.Stdin, os.Stdout)
		},
	})
}
