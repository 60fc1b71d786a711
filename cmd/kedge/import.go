package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/adapt/plainfiles"
)

func init() { root.AddCommand(importCommand()) }

func importCommand() *cobra.Command {
	var o plainfiles.ImportOptions
	var step int64
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "import [flags] [DIR]",
		Short: "Commit existing restart files as a checkpoint",
		Long: `Commit existing restart files, or the DIR that "kedge export" wrote, as one checkpoint,
and wait until it is durable. In a path or a name, %d or %04d stands for the rank.

It needs running agents. Alone, it uses those on this machine; under a launcher, each
process takes an equal share of the ranks to its own node's agent.`,
		Example: `  kedge import --step 36000 --region temperature=restart/temp.%04d --region salt=restart/salt.%04d
  kedge import --step 36000 --first 1 --file run/pickup.%03d.nc
  kedge run -- srun kedge import out`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := thisProcess(cmd)
			if err != nil {
				return err
			}
			if len(args) == 1 {
				o.Dir = args[0]
			}
			if cmd.Flags().Changed("step") {
				o.Step = &step
			}
			summary, err := plainfiles.ImportAll(cmd.Context(), p, o)
			if err != nil || p.Index != 0 {
				return err
			}
			return printMoved(asJSON, summary, fmt.Sprintf("imported %v; it is durable", summary))
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.Store, "store", "", "the job's shared store")
	f.StringArrayVar(&o.Regions, "region", nil, "NAME=PATH: each rank's file becomes its memory region NAME")
	f.StringArrayVar(&o.Files, "file", nil, "[NAME=]PATH: each rank's file, or directory, is saved as one; NAME defaults to its last part")
	f.IntVar(&o.First, "first", 0, "the number in the name of rank 0's file")
	f.IntVar(&o.Ranks, "ranks", 0, "number of ranks (default: as many as have files)")
	f.Int64Var(&step, "step", 0, "the step that the files were written at")
	f.StringVar(&o.Job, "job", "", `the job's name (default: the export's, KEDGE_JOB or "job")`)
	f.BoolVar(&o.Pin, "pin", false, "keep the checkpoint until it is unpinned")
	f.BoolVar(&o.Force, "force", false, "import into a store that has checkpoints")
	f.BoolVar(&o.Edited, "edited", false, "import an export whose files you have changed on purpose, or know to be whole")
	f.BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}
