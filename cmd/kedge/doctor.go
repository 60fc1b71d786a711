package main

import (
	"time"

	"github.com/spf13/cobra"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/node/agent"
	"halyard.example/kedge/internal/ops/console"
	"halyard.example/kedge/internal/ops/doctor"
)

func init() {
	c := doctor.Config{Sample: 256 << 20}
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check this node and the store before a long run",
		Long: `Check this node and the store before a long run, and say how to fix each finding.

Run it after "kedge init", on a compute node, as the job's user, with the agents' settings.
It removes what it writes. The exit status is 11 if a check fails; warnings leave it 0.`,
		Example: `  srun -N1 kedge doctor --store /scratch/job1 --dir /local/kedge --state 40GB --nodes 2048
  srun -N1 kedge doctor --diskless --keep 1 --state 40GB --model-memory 140GB --compression 2
  kedge doctor --domain rack1 --json`,
		Args: cobra.NoArgs,
	}
	o := consoleFlags(cmd, time.Minute)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return console.Doctor(cmd.Context(), *o, c) }
	f := cmd.Flags()
	f.StringVar(&c.Dir, "dir", "", "the agent's directory on this node's own disk (default one in /var/tmp)")
	f.BoolVar(&c.Diskless, "diskless", false, "the agents will use no disk")
	f.StringVar(&c.Name, "name", "", "this node's name (default the host name)")
	f.StringVar(&c.Domain, "domain", "", "this node's failure domain")
	f.StringVar(&c.Topology, "topology", "", "a file that gives each node's domain")
	f.StringVar(&c.Network, "network", "", "the agent's interface for copies (default the fastest)")
	f.StringVar(&c.Peer, "peer", "", "HOST:PORT of another node whose doctor names this one, with the same port, to time copies over the network")
	f.Var((*units.Size)(&c.Memory), "memory", "the agent's cap on memory (default what the state needs)")
	f.Var((*units.Size)(&c.State), "state", "the job's state on one node, to check that there is room for it")
	f.Var((*units.Size)(&c.ModelMemory), "model-memory", "all the memory that one node's ranks take, with the state (default --state)")
	f.Float64Var(&c.Compression, "compression", 1, "how many times smaller the state is once compressed")
	f.IntVar(&c.Keep, "keep", agent.Defaults().Keep, "saved checkpoints that the agents will keep")
	f.IntVar(&c.Copies, "copies", agent.Defaults().Copies, "domains that will hold each shard")
	f.IntVar(&c.Nodes, "nodes", 1, "the job's nodes, to check the store's room")
	f.Var((*units.Size)(&c.Sample), "sample", "the most to move in one measurement")
	root.AddCommand(cmd)
}
