package main

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

// usualTimeout is for commands that move no data. It outlasts a wait for absent nodes.
const usualTimeout = 5 * time.Minute

// action is an operator's command. id is its argument, or 0 if it has none.
type action func(ctx context.Context, c *console.Console, id uint64) error

// consoleFlags gives cmd the flags that the operator's commands share.
func consoleFlags(cmd *cobra.Command, timeout time.Duration) *console.Options {
	o := &console.Options{In: os.Stdin, Out: os.Stdout, Err: os.Stderr}
	cmd.Flags().StringVar(&o.Store, "store", "", "the job's shared store (default $KEDGE_STORE)")
	cmd.Flags().BoolVar(&o.JSON, "json", false, "print JSON")
	cmd.Flags().DurationVar(&o.Timeout, "timeout", timeout, "how long to wait for an answer; 0 for no limit")
	return o
}

// addConsoleCommand adds to root a command that acts on a job.
func addConsoleCommand(cmd *cobra.Command, timeout time.Duration, act action) *cobra.Command {
	o := consoleFlags(cmd, timeout)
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
		c, err := console.Open(cmd.Context(), *o)
		if err != nil {
			return err
		}
		defer c.Close()
		return act(cmd.Context(), c, id)
	}
	root.AddCommand(cmd)
	return cmd
}
