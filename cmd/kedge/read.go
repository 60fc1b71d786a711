package main

import (
	"os"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/contents"
)

// The Python package reads checkpoints through this, so that they are decoded in one place.
func init() {
	root.AddCommand(&cobra.Command{
		Use: "read", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return contents.Serve(cmd.Context(), os.Stdin, os.Stdout)
		},
	})
}
