package launch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
)

// BenchmarkRecovery times a fault to the first new step, detection included, for
// 8 ranks with 192 MiB of state on 8 nodes. Each iteration has a new cluster.
func BenchmarkRecovery(b *testing.B) {
	for _, how := range []string{"kill", "freeze"} {
		for _, who := range []string{"follower", "leader", "rack"} {
			b.Run(how+"-"+who, func(b *testing.B) { benchmarkRecovery(b, how, who, nil) })
		}
	}
	b.Run("kill-follower-mpirun", func(b *testing.B) { benchmarkRecovery(b, "kill", "follower", words("mpirun -n 8")) })
}

func benchmarkRecovery(b *testing.B, how, who string, launcher []string) {
	var took []float64
	for b.Loop() {
		c := localtest.Up(b, local.Config{Nodes: 8, Racks: 4, Spares: 2, Memory: "256MiB"})
		j := start(b, run(c, ""), launcher, model(b, "--width=2048", "--height=4096", "--every=20", "--pace=0"))
		j.awaitSave(1)
		status, err := c.Status(b.Context())
		require.NoError(b, err)
		nodes := c.Nodes()
		leader := slices.IndexFunc(nodes, func(n local.Node) bool { return n.Name == status.Leader })
		target := map[string]string{"leader": status.Leader, "follower": nodes[(leader+3)%8].Name, "rack": nodes[(leader+3)%8].Rack}[who]
		if who != "leader" || !nodes[leader].Spare {
			fault := time.Now()
			require.NoError(b, map[string]func(...string) error{"kill": c.Kill, "freeze": c.Freeze}[how](target))
			j.await("a new step", func() bool { return len(j.events.Events(ocean.Stepped)) > 1 })
			took = append(took, j.events.Last(ocean.Stepped).Time.Sub(fault).Seconds())
		}
		require.NoError(b, j.cmd.Process.Kill())
		require.NoError(b, c.Down())
	}
	require.NotEmpty(b, took, "the leader was a spare every time")
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took[0], "s-best")
	b.ReportMetric(took[len(took)/2], "s-median")
	b.ReportMetric(took[len(took)-1], "s-worst")
}
