package main

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/adapt/watched"
	"halyard.example/kedge/internal/launch/process"
)

// `kedge run --watch` starts this on each working node.
func init() {
	root.AddCommand(&cobra.Command{
		Use: "watcher NODE [SOCKET]", Hidden: true, Args: cobra.RangeArgs(1, 2),
		Run: func(cmd *cobra.Command, args []string) {
			// The collector would otherwise wake a thread on every core of the job, every few megabytes.
			runtime.GOMAXPROCS(4)
			debug.SetGCPercent(800)
			if len(args) > 1 { // in Slurm, an heir waits for the old job's end instead
				go process.EndWithAgent(cmd.Context(), args[1], os.Getenv("KEDGE_RUN"))
			}
			watched.Serve(cmd.Context(), args[0], os.Stdin, os.Stdout)
		},
	})
}
