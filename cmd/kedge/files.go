package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/ops/archive"
)

func init() {
	cmd := &cobra.Command{
		Use:   "files",
		Short: "Save and restore the restart directory of a program that cannot be changed",
		Long: `Save and restore the restart directory of a program that cannot be changed.

Run these from the job script: alone, or under the launcher once for each node or rank,
with the same number of processes every time. In DIR, %d or %04d stands for the rank.`,
		Example: `  srun kedge files restore --delete /local/restart/%d
  srun ./model --days 30
  srun kedge files save /local/restart/%d`,
	}
	cmd.PersistentFlags().String("store", "", "the job's shared store; an agent of another is refused (default $KEDGE_STORE)")
	cmd.AddCommand(filesSaveCommand(), filesRestoreCommand())
	root.AddCommand(cmd)
}

// thisProcess is for the commands that act as ranks. The client reads its store
// from the environment, so --store goes there.
func thisProcess(cmd *cobra.Command) (archive.Process, error) {
	if store := cmd.Flag("store").Value.String(); store != "" {
		if err := os.Setenv("KEDGE_STORE", store); err != nil {
			return archive.Process{}, err
		}
	}
	return archive.ThisProcess()
}

func filesSaveCommand() *cobra.Command {
	var o archive.SaveOptions
	var step int64
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "save [flags] DIR",
		Short:   "Commit a directory as a checkpoint, and wait until it is saved",
		Example: "  kedge files save --step 36000 restart",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := thisProcess(cmd)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("step") {
				o.Step = &step
			}
			summary, err := archive.SaveDir(cmd.Context(), p, args[0], o)
			if err != nil || p.Index != 0 {
				return err
			}
			return printMoved(asJSON, summary, fmt.Sprint("saved ", summary))
		},
	}
	f := cmd.Flags()
	f.Int64Var(&step, "step", 0, "the checkpoint's step (default: one more than the last)")
	f.BoolVar(&o.Pin, "pin", false, "keep the checkpoint until it is unpinned")
	f.BoolVar(&o.AllowEmpty, "allow-empty", false, "save a directory that holds no files, for a program in which only some ranks write")
	f.BoolVar(&o.Durable, "durable", false, "wait until it is in the shared store")
	f.BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}

func filesRestoreCommand() *cobra.Command {
	var o archive.RestoreOptions
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "restore [flags] DIR",
		Short: "Replace a directory with the newest checkpoint's",
		Long: `Replace a directory, in one step, with the newest checkpoint's. What it held is kept
beside it, as DIR.replaced-N. If the job has no checkpoint yet, that is no error, and the
directory is left as the job first found it: what a failed launch has added is moved beside it.`,
		Example: `  kedge files restore --delete restart
  step=$(kedge files restore --json restart | jq .step)`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := thisProcess(cmd)
			if err != nil {
				return err
			}
			r, err := archive.RestoreDir(cmd.Context(), p, args[0], o)
			if r.Old != "" {
				fmt.Fprintln(os.Stderr, "kedge: what the directory held is now in", r.Old)
			}
			if err != nil || p.Index != 0 {
				return err
			} else if r.ID == 0 {
				return printMoved(asJSON, r, "no checkpoint yet")
			}
			return printMoved(asJSON, r, fmt.Sprint("restored ", r.Summary))
		},
	}
	cmd.Flags().BoolVar(&o.AsIs, "as-is", false, "with no checkpoint, start from the directories even if they have changed since the job first started")
	cmd.Flags().BoolVar(&o.Delete, "delete", false, "delete what the directory held")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}
