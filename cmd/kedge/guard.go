package main

import (
	"context"
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/node/agent"
	"halyard.example/kedge/internal/run/guard"
)

// `kedge run` starts this on other nodes of its Slurm job.
func init() {
	var g guard.Guard
	cmd := &cobra.Command{
		Use: "guard NODE", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			signals := make(chan os.Signal, 1)
			signal.Notify(signals, agent.Endings...)
			return g.Run(context.WithoutCancel(cmd.Context()), args[0], cmd.InOrStdin(), signals)
		},
	}
	f := cmd.Flags()
	f.IntVar((*int)(&g.Job), "job", 0, "the kind of job")
	f.BoolVar(&g.Retried, "retried", false, "a workflow tool submits the job again")
	f.BoolVar(&g.SameNodes, "same-nodes", false, "as for kedge run")
	f.StringVar(&g.Store, "store", "", "likewise")
	f.StringVar(&g.Ensemble, "ensemble", "", "likewise")
	f.StringVar(&g.Notify, "notify", "", "likewise")
	f.StringVar(&g.Holder, "holder", "", "the allocation that had the job as the run began")
	f.Int64Var(&g.Halts, "halts", -1, "how many the store had seen as the run began")
	f.Uint64Var(&g.Floor, "floor", 0, "the newest durable checkpoint then")
	root.AddCommand(cmd)
}
