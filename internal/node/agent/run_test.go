package agent

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/snapshot"
)

// laptop starts a cluster of one agent, and returns it with a way to launch a real rank.
func laptop(t *testing.T) (*node, func(run string) *client.Client) {
	s := newSite(t)
	s.join = cluster.Run
	n := s.start("a", func(c *Config) { c.Nodes = 1 })
	socket := filepath.Join(s.dir, "agent.sock")
	ctx, stop := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() { assert.NoError(t, snapshot.Serve(ctx, snapshot.Config{Socket: socket}, n.runs)) })
	t.Cleanup(server.Wait)
	t.Cleanup(stop)
	return n, func(run string) *client.Client {
		c, err := client.Open(client.Options{Socket: socket, Run: run, Size: 1, MaxStall: patience})
		require.NoError(t, err)
		t.Cleanup(func() { c.Close() })
		require.NoError(t, c.Protect("u", state(0, shardBytes)))
		return c
	}
}

func TestAJobsFirstCallDoesNotWaitForTheAgent(t *testing.T) {
	t.Parallel()
	n, launch := laptop(t)
	c := launch("run")
	_, err := c.Restore()
	require.ErrorIs(t, err, client.ErrNone)
	n.Lock()
	err = c.Checkpoint(1, 0)
	n.Unlock()
	require.NoError(t, err)

	saved, err := c.Wait(client.Saved, patience)
	require.NoError(t, err)
	require.Equal(t, saved.ID, c.Status().Durable.ID, "one domain has no other way to save")
}

func TestARunThatDoesNotContinueIsRefusedUntilItMeansIt(t *testing.T) {
	t.Parallel()
	_, launch := laptop(t)
	save := func(c *client.Client, step int64, flags client.Flags) (client.Info, error) {
		if err := c.Checkpoint(step, flags); err != nil {
			return client.Info{}, err
		}
		return c.Wait(client.Saved, patience)
	}
	first := launch("first")
	work, err := save(first, 90, client.Required)
	require.NoError(t, err)
	require.NoError(t, first.Close())

	c := launch("second")
	_, err = save(c, 1, client.Required)
	require.ErrorIs(t, err, client.ErrUnsafe)
	require.ErrorContains(t, err, fmt.Sprint("KEDGE_REPLACE=", work.ID))
	require.ErrorIs(t, c.Checkpoint(2, client.Required), client.ErrUnsafe, "a program that never waits must hear of it too")

	from, err := c.Restore()
	require.NoError(t, err)
	require.Equal(t, work.ID, from.ID)
	_, err = save(c, 3, client.Required)
	require.ErrorContains(t, err, "restored step 90")

	_, err = save(c, 4, client.Required|client.Replace)
	require.NoError(t, err)
	_, err = save(c, 5, client.Required)
	require.NoError(t, err)
}

func TestAPinIsNotTakenUntilTheLeaderHasRecordedIt(t *testing.T) {
	t.Parallel()
	k := newSite(t).start("a").open(t, "run", 0, 1)
	pin := request(1, 0)
	pin.Pin = true
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := k.Begin(ctx, pin)
	require.ErrorContains(t, err, "waiting for the leader to record its pin")
}

func TestARankHearsThatItsPinWasMissed(t *testing.T) {
	t.Parallel()
	a := newSite(t).start("a")
	k := a.open(t, "run", 0, 1)
	pin := request(1, 0)
	pin.Pin = true
	a.Obey(&pb.Orders{Runs: []*pb.RunOrders{{Id: "run", Number: 1, OwedPins: []uint64{1}}}})
	c, err := k.Begin(timeout(t), pin)
	require.NoError(t, err)
	c.Void(&snapshot.Skipped{Cause: "void", Detail: "a region was freed"})
	c.Release()
	_, err = k.Wait(timeout(t), 1, false)
	require.ErrorContains(t, err, pb.PinMissed+"rank 0")
	require.Len(t, a.Report().Runs[0].MissedPins, 1)
	require.Equal(t, "void", a.Report().LastCall.Outcome.Skip.Cause)
}
