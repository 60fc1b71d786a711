package main

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/node/agent"
	"halyard.example/kedge/internal/ops/overview"
	"halyard.example/kedge/internal/run"
)

func init() {
	var asJSON bool
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:     "ensemble DIR",
		Short:   "Show the members of an ensemble, their nodes and the free ones",
		Long:    "Show the members of an ensemble, their nodes and the free ones. DIR is what \"kedge run --ensemble\" was given.",
		Example: "  kedge ensemble /scratch/forecast",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if timeout <= 0 {
				return errcode.New(errcode.Invalid, "give --timeout a time such as 30s")
			}
			o, err := overview.Look(cmd.Context(), args[0], timeout)
			if err != nil {
				return err
			} else if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(o)
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), o)
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait for each member")
	root.AddCommand(cmd)
}

// addEnsembleFlags is for `kedge run`.
func addEnsembleFlags(f *pflag.FlagSet, e *run.Ensemble) {
	f.StringVar(&e.Place, "ensemble", "", "share the allocation and its --spares with the other runs that name this shared directory")
	f.IntVar(&e.Nodes, "member-nodes", 0, "with --ensemble: the nodes for this run's ranks (default: from the launcher's -N or -n)")
	f.Var((*units.Rate)(&e.Rate), "ensemble-rate", "with --ensemble: cap on all members' writes to their stores, such as 20GB/s; it replaces the agents' --drain-rate")
}

// sayDomain is `kedge agent --say-domain`, with which an ensemble learns of its nodes before it starts any agent.
func sayDomain(cmd *cobra.Command, c agent.Config) error {
	domain, err := topology.Domain(c.Name, c.Domain, c.Topology)
	if err != nil {
		return err
	}
	return json.NewEncoder(cmd.OutOrStdout()).Encode(run.Whereabouts{Node: c.Name, Domain: domain})
}
