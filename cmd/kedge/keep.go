package main

import (
	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	cmd := &cobra.Command{
		Use:   "keep [RULE]",
		Short: "Show or replace the store's rule for durable checkpoints",
		Long: `Show or replace the store's rule for durable checkpoints. It needs no agents.

The agents' --keep-durable adds to the rule, and only this command shortens it.
Without --yes, it names the checkpoints that it would delete, and changes nothing.

  2            the last two
  6h:4         the first in each of the last four periods of 6 hours; also s, m, d and w
  1000steps:5  the first at or after each of the last five multiples of 1,000 steps`,
		Example: `  kedge keep --store /scratch/job1
  kedge keep 2,1d:7 --yes`,
		Args: cobra.MaximumNArgs(1),
	}
	options := consoleFlags(cmd, usualTimeout)
	yes := cmd.Flags().Bool("yes", false, "delete the checkpoints that the new rule does not keep")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := console.Open(cmd.Context(), *options)
		if err != nil {
			return err
		}
		defer c.Close()
		if len(args) == 0 {
			return c.ShowRule(cmd.Context())
		}
		return c.Keep(cmd.Context(), args[0], *yes)
	}
	root.AddCommand(cmd)
}
