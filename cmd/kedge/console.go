package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/console"
)

// usualTimeout is for commands that move no data. It outlasts a wait for absent nodes.
const usualTimeout = 5 * time.Minute

// action is an operator's command. id is its argument, or 0 if it has none.
type action func(ctx context.Context, c *console.Console, id uint64) error

// addConsoleCommand gives cmd the flags that the operator's commands share, and adds it to root.
func addConsoleCommand(cmd *cobra.Command, timeout time.Duration, act action) *cobra.Command {
	var o console.Options
	cmd.Flags().StringVar(&o.Store, "store", "", "the job's shared store (default $KEDGE_STORE)")
	cmd.Flags().BoolVar(&o.JSON, "json", false, "print JSON")
	cmd.Flags().DurationVar(&o.Timeout, "timeout", timeout, "how long to wait for an answer; 0 for no limit")
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var id uint64
		if len(args) > 0 {
			if id, err = console.ParseID(args[0]); err != nil {
				return err
			}
		}
		o.In, o.Out, o.Err = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
		c, err := console.Open(cmd.Context(), o)
		if err != nil {
			return err
		}
		defer c.Close()
		return act(cmd.Context(), c, id)
	}
	root.AddCommand(cmd)
	return cmd
}
