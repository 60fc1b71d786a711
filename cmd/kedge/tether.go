package main

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/launch/process"
)

// With these, no process of a launch outlives `kedge run`: a tether runs each rank that a
// remote shell starts, and a sweeper looks after those on the machine of `kedge run` itself.
func init() {
	root.AddCommand(&cobra.Command{
		Use: "tether COMMAND...", Hidden: true, Args: cobra.MinimumNArgs(1), DisableFlagParsing: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
			ctx, cancel := process.WhileAgentLives(ctx, os.Getenv("KEDGE_SOCKET"))
			status, err := process.Tether(ctx, args, os.Stdin)
			cancel()
			if stop(); status != 0 {
				os.Exit(status)
			}
			return err
		},
	}, &cobra.Command{
		Use: "sweeper LAUNCH", Hidden: true, Args: cobra.ExactArgs(1),
		Run: func(_ *cobra.Command, args []string) { process.Sweep(args[0], os.Stdin) },
	})
}
