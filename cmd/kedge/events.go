package main

import (
	"context"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var follow bool
	var after string
	flags := addConsoleCommand(&cobra.Command{
		Use:   "events",
		Short: "Print the job's events, as JSON lines",
		Long: `Print the job's recent events as JSON lines, or as text on a terminal.

An event's epoch and serial name it for good, so --follow neither repeats nor misses
one when the leader changes. Where events may be missing there is one of kind "gap".`,
		Example: `  kedge events --store /scratch/job1 | jq 'select(.kind == "skipped")'
  kedge events --follow >> events.jsonl
  kedge events --follow --after 3:1207 >> events.jsonl`,
	}, usualTimeout, func(ctx context.Context, c *console.Console, _ uint64) error {
		return c.Events(ctx, after, follow)
	}).Flags()
	flags.BoolVarP(&follow, "follow", "f", false, "go on until interrupted")
	flags.StringVar(&after, "after", "", "start after the event with this `EPOCH:SERIAL`")
}
