package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/adapt/plainfiles"
)

func init() {
	cmd := &cobra.Command{
		Use:   "files",
		Short: "Save and restore the restart directory of a program that cannot be changed",
		Long: `Save and restore the restart directory of a program that cannot be changed.

Run these from the job script: alone, or under the launcher once for each node or rank,
with the same number of processes every time. In DIR, %d or %04d stands for the rank.
Each prints the ID of the checkpoint that the script now goes on from, for the next save's --after.`,
		Example: `  at=$(srun kedge files restore --delete /local/restart/%d)
  srun ./model --days 30
  at=$(srun kedge files save --after "$at" /local/restart/%d)`,
	}
	cmd.PersistentFlags().String("store", "", "the job's shared store; an agent of another is refused (default $KEDGE_STORE)")
	cmd.AddCommand(filesSaveCommand(), filesRestoreCommand())
	root.AddCommand(cmd)
}

// thisProcess is for the commands that act as ranks. The client reads its store
// from the environment, so --store goes there.
func thisProcess(cmd *cobra.Command) (plainfiles.Process, error) {
	if store := cmd.Flag("store").Value.String(); store != "" {
		if err := os.Setenv("KEDGE_STORE", store); err != nil {
			return plainfiles.Process{}, err
		}
	}
	return plainfiles.ThisProcess()
}

// printPosition leaves standard output to the ID, which the script keeps.
func printPosition(asJSON bool, result any, id uint64, text string) error {
	if !asJSON {
		fmt.Fprintln(os.Stderr, text)
	}
	return printMoved(asJSON, result, fmt.Sprint(id))
}

func filesSaveCommand() *cobra.Command {
	var o plainfiles.SaveOptions
	var step int64
	var after string
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "save [flags] DIR",
		Short:   "Commit a directory as a checkpoint, and wait until it is saved",
		Example: `  at=$(kedge files save --after "$at" --step 36000 restart)`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := thisProcess(cmd)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("step") {
				o.Step = &step
			}
			if cmd.Flags().Changed("after") {
				id, err := plainfiles.ParseAfter(after)
				if err != nil {
					return err
				}
				o.After = &id
			}
			var summary plainfiles.Summary
			if p, err = unlessOnSpares(cmd.Context(), p, args[0]); err == nil {
				summary, err = plainfiles.SaveDir(cmd.Context(), p, args[0], o)
			}
			if p.Index != 0 {
				return err
			} else if err == nil {
				return printPosition(asJSON, summary, summary.ID, fmt.Sprint("saved ", summary))
			} else if o.After != nil && !asJSON {
				fmt.Println(cmp.Or(summary.ID, *o.After)) // so that a script which goes on can save its next round
			}
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&after, "after", "", "the `ID` that the script's last restore or save printed; required outside kedge run")
	f.Int64Var(&step, "step", 0, "the checkpoint's step (default: one more than the last)")
	f.BoolVar(&o.Pin, "pin", false, "keep the checkpoint until it is unpinned; if the store is away, wait for it")
	f.BoolVar(&o.AllowEmpty, "allow-empty", false, "save a directory that holds no files, for a program in which only some ranks write")
	f.BoolVar(&o.Durable, "durable", false, "wait until it is in the shared store")
	f.BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}

func filesRestoreCommand() *cobra.Command {
	var o plainfiles.RestoreOptions
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "restore [flags] DIR",
		Short: "Replace a directory with the newest checkpoint's",
		Long: `Replace a directory, in one step, with the newest checkpoint's. What it held is kept
beside it, as DIR.replaced-N. If the job has no checkpoint yet, that is no error, and the
directory is left as the job first found it: what a failed launch has added is moved beside it.`,
		Example: `  at=$(kedge files restore --delete restart)
  step=$(kedge files restore --json restart | jq .step)`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := thisProcess(cmd)
			if err != nil {
				return err
			}
			r, err := plainfiles.RestoreDir(cmd.Context(), p, args[0], o)
			if r.Old != "" {
				fmt.Fprintln(os.Stderr, "kedge: what the directory held is now in", r.Old)
			}
			if err != nil || p.Index != 0 {
				return err
			} else if r.ID == 0 {
				return printPosition(asJSON, r, r.ID, "no checkpoint yet")
			}
			return printPosition(asJSON, r, r.ID, fmt.Sprint("restored ", r.Summary))
		},
	}
	cmd.Flags().BoolVar(&o.AsIs, "as-is", false, "with no checkpoint, start from the directories even if they have changed since the job first started")
	cmd.Flags().BoolVar(&o.Delete, "delete", false, "delete what the directory held")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}
