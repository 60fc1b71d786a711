package slurm

import (
	"cmp"
	"context"
	"strings"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// TryStep runs an empty step on nodes.
func (job Job) TryStep(ctx context.Context, nodes []*pb.Hello) *supervisor.Exit {
	ctx, cancel := context.WithTimeout(ctx, waits.ProbeTimeout)
	defer cancel()
	for _, group := range job.Groups(nodes) {
		hosts := facts.HostsOf(group)
		cmd := job.OwnSrun(ctx, "kedge-probe", hosts, "--nodelist="+topology.Fold(hosts), "true")
		cmd.Dir, cmd.WaitDelay = "/", waits.TermGrace // the job may have removed this process's directory
		if out, err := cmd.CombinedOutput(); err != nil {
			return &supervisor.Exit{Failure: cmp.Or(strings.Join(strings.Fields(string(out)), " "), err.Error())}
		}
	}
	return &supervisor.Exit{}
}
