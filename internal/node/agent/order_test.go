package agent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
)

// beginRequired makes a required call, and returns once the agent has heard it. The channel is closed once it has a buffer.
func (n *node) beginRequired(t *testing.T, k snapshot.Rank, seq uint64) <-chan struct{} {
	admitted, ctx := make(chan struct{}), timeout(t)
	go func() {
		r := request(seq, shardBytes)
		r.Required = true
		if c, err := k.Begin(ctx, r); err == nil {
			close(admitted)
			fill(c, state(seq, shardBytes))
		}
	}()
	n.until(t, "the call", func(r *pb.Report) bool {
		return slices.ContainsFunc(r.Runs[0].Attempts, func(at *pb.AttemptReport) bool { return at.Seq == seq })
	})
	return admitted
}

func TestARankThatIsAheadLeavesALateOneItsBuffer(t *testing.T) {
	n := newSite(t).start("a", func(c *Config) { c.Memory = 2 * tier.Round(shardBytes) * 5 / 4 })
	ahead, late := n.open(t, "run", 0, 2), n.open(t, "run", 1, 2)
	for _, k := range []snapshot.Rank{ahead, late} {
		_, release := k.Prepare(t.Context(), shardBytes)
		release()
	}
	checkpoint(t, ahead, 1, state(1, shardBytes))
	second := n.beginRequired(t, ahead, 2)
	checkpoint(t, late, 1, state(2, shardBytes))
	n.sealed(t, 1)
	n.Obey(&pb.Orders{Runs: outcome("run", &pb.Outcome{Seq: 1, Step: 10, Id: 7})})
	select {
	case <-second:
	case <-timeout(t).Done():
		t.Fatal("the second call never got a buffer")
	}
}

func TestRequiredCallsRunNoFurtherAheadThanTheDiskHolds(t *testing.T) {
	n := newSite(t).start("a", func(c *Config) {
		c.Disk = sizing.Of(sizing.Job{State: tier.Round(shardBytes), Ranks: 1, Keep: c.Keep, Copies: c.Copies}).Disk
	})
	k := n.open(t, "run", 0, 1)
	checkpoint(t, k, 1, state(1, shardBytes))
	n.sealed(t, 1)
	second := n.beginRequired(t, k, 2)
	require.True(t, n.Report().Runs[0].Waiting)

	n.Obey(&pb.Orders{Runs: outcome("run", &pb.Outcome{Seq: 1, Step: 10, Id: 7})})
	n.sealed(t, 2)
	<-second
}

// The leader lets a required call wait for a drain only if it hears of a refusal after that call.
func TestARequiredCallsRefusalIsReportedRightAfterASkip(t *testing.T) {
	n := newSite(t).start("a", func(c *Config) {
		c.Disk = sizing.Of(sizing.Job{State: tier.Round(shardBytes), Ranks: 1, Keep: c.Keep, Copies: c.Copies}).Disk
	})
	k := n.open(t, "run", 0, 1)
	seq := uint64(1)
	for ; n.Report().Usage.OwnRefusals == 0; seq++ {
		require.Less(t, seq, uint64(100), "the disk does not fill")
		result := &pb.Outcome{Seq: seq, Skip: &pb.Skip{Cause: "disk"}}
		if c, err := k.Begin(timeout(t), request(seq, shardBytes)); err == nil {
			fill(c, state(seq, shardBytes))
			n.sealed(t, seq)
			result = &pb.Outcome{Seq: seq, Step: 10 * int64(seq), Id: seq}
		}
		n.Obey(&pb.Orders{Runs: outcome("run", result)})
	}
	before := n.Report().Usage.OwnRefusals
	n.beginRequired(t, k, seq)
	n.until(t, "its refusal", func(r *pb.Report) bool { return r.Usage.OwnRefusals > before })
}
