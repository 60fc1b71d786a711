package main

import (
	"strconv"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/ops/console"
)

func init() {
	var choice console.Choice
	cmd := &cobra.Command{
		Use:   "archive [flags] [ID...] STORE",
		Short: "Copy checkpoints to a second store, to keep them or to start a job from them",
		Long: `Copy durable checkpoints, by default the newest, to a second store: a directory or s3://BUCKET/PREFIX.

The first run makes that store. Each checkpoint is compressed, read back and pinned there.
No agents are needed, and the job's own store is only read, so the job may be running.
Run the same command again to go on after an interruption, or to add what is new.

A job that is started on the second store resumes from its newest checkpoint. That store
then takes no more, so to keep an archive, first copy from it to a third.`,
		Example: `  kedge archive --store /scratch/job1 --kept /archive/job1
  kedge archive --store /archive/job1 --step 36000 /scratch/warmer
  kedge run --store /scratch/warmer -- srun ./model`,
		Args: cobra.MinimumNArgs(1),
	}
	o := consoleFlags(cmd, usualTimeout)
	cmd.Flags().Int64SliceVar(&choice.Steps, "step", nil, "copy the checkpoints of the steps `N,...`")
	cmd.Flags().BoolVar(&choice.Kept, "kept", false, "copy every pin, and all that the store's rule keeps for a period")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		to := args[len(args)-1]
		if _, err := strconv.ParseUint(to, 10, 64); err == nil {
			return errcode.New(errcode.Invalid, "name the second store last, or write ./%s if that is its directory", to)
		}
		for _, text := range args[:len(args)-1] {
			id, err := console.ParseID(text)
			if err != nil {
				return errcode.New(errcode.Invalid, "%w, and name the job's own store with --store", err)
			}
			choice.IDs = append(choice.IDs, id)
		}
		c, err := console.Open(cmd.Context(), *o)
		if err != nil {
			return err
		}
		defer c.Close()
		return c.Archive(cmd.Context(), choice, to)
	}
	root.AddCommand(cmd)
}
