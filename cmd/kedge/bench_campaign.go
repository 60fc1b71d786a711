package main

import (
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/lab/campaign"
)

func benchCampaignCommand() *cobra.Command {
	cfg := campaign.Defaults()
	var seeds []uint
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "campaign [SYSTEM...] [flags] [-- RUN_FLAGS]",
		Short: "The runtime that a whole campaign loses, with faults and changes of allocation",
		Long: `Run a whole campaign in small on this machine, and time it from outside. A coupled MPI
model goes through three allocations on new nodes, and meets a schedule of faults. Its result
must equal that of an unbroken run. Each trial takes about eight minutes. It needs root,
Open MPI 4, a C compiler, and libfuse with its headers.

Systems take turns, and the default is kedge:

  kedge, kedge:PREFIX          this build, or the one in PREFIX; kedge run gets RUN_FLAGS
  kedge+keepers                this build, with a small job of keepers between allocations
  files                        blocking restart files, in a relaunch loop
  scr:PREFIX, scr+xor:PREFIX   SCR with partners or with XOR, in the same loop

The schedules are:

  ordinary   killed and silent nodes and a rack, some of them in mid-save and mid-drain
  hard       also a node that crashes its ranks, a slow node, a row of racks, more losses
             than spares, and the launcher's own node
  diskless   no disks, state with no land, and three times the faults
  drill      fifteen faults in one allocation; --json gives the stages of each recovery
  smoke      one fault and one change of allocation, in well under a minute

Give times as they are at the site. They are divided by --scale.`,
		Example: `  sudo kedge bench campaign kedge kedge:/opt/old files scr:/opt/scr --data global_ocean.f64be
  sudo kedge bench campaign --schedule hard --seeds 1,2,3 --json
  sudo kedge bench campaign --schedule smoke --nodes 4 --racks 4`,
		RunE: func(cmd *cobra.Command, systems []string) error {
			if dash := cmd.ArgsLenAtDash(); dash >= 0 {
				systems, cfg.RunArgs = systems[:dash], systems[dash:]
			}
			if len(systems) == 0 {
				systems = []string{"kedge"}
			}
			results, err := campaign.Run(cmd.Context(), cfg, systems, seeds, cmd.ErrOrStderr())
			switch {
			case len(results) == 0:
				return err
			case asJSON:
				return errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(results))
			}
			return errors.Join(err, campaign.WriteText(cmd.OutOrStdout(), results))
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&cfg.Schedule, "schedule", cfg.Schedule, "ordinary, hard, diskless, drill or smoke")
	flags.UintSliceVar(&seeds, "seeds", []uint{1}, "each fixes the faults' times and victims for one trial of every system")
	flags.Float64Var(&cfg.Scale, "scale", cfg.Scale, "how many times faster than at the site time runs")
	flags.DurationVar(&cfg.Site.Allocation, "allocation-time", cfg.Site.Allocation, "the length of an allocation")
	flags.DurationVar(&cfg.Site.SetUp, "set-up", cfg.Site.SetUp, "the model's own, at each launch")
	flags.DurationVar(&cfg.Site.Link, "link-time", cfg.Site.Link, "what a link needs for a node's state, unpacked")
	flags.DurationVar(&cfg.Site.Queue, "queue", cfg.Site.Queue, "the wait that is charged for each allocation")
	flags.DurationVar(&cfg.Interval, "interval", 0, "between checkpoints (default 5m for Kedge, and Daly's best for the others)")
	flags.IntVar(&cfg.Flush, "scr-flush", 0, "SCR flushes every so many checkpoints (default only the last, unless the schedule takes its cache)")
	flags.IntVar(&cfg.Nodes, "nodes", cfg.Nodes, "nodes with a rank")
	flags.IntVar(&cfg.Racks, "racks", cfg.Racks, "their racks, of which two make a row")
	flags.IntVar(&cfg.Spares, "spares", cfg.Spares, "more nodes, in further racks; -1 for as many as the schedule's nodes and rack need")
	flags.Var((*units.Size)(&cfg.Bytes), "size", "the mean state of a node; the links and the store are slowed to match")
	flags.StringVar(&cfg.Data, "data", "", "a file of big-endian float64 values to repeat (default the state of kedge ocean)")
	flags.StringVar(&cfg.Dir, "dir", cfg.Dir, "a directory on a disk, for the nodes")
	flags.StringVar(&cfg.Records, "records", "", "a directory in which to keep each trial's logs and events")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func benchCampaignTrialCommand() *cobra.Command {
	return &cobra.Command{
		Use:    campaign.TrialVerb,
		Short:  "Carry out one trial for kedge bench campaign",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return campaign.Trial(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
}
