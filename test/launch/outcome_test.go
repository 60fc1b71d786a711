package launch_test

import (
	"context"
	"crypto/rand"
	"errors"
	"log"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/reader"
)

// flawed is a rank that saves steps 1 to 5, and has one flaw.
func flawed(flaw string) {
	k, err := client.Open(client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	var step int64
	noise := make([]byte, 256<<10) // so that a slow store falls behind
	if err = errors.Join(k.Protect("step", client.Value(&step)), k.Protect("noise", noise)); err == nil && flaw != "no-restore" {
		if _, err = k.Restore(); errors.Is(err, client.ErrNone) {
			err = nil
		}
	}
	if flaw == "poisoned" && step == 5 {
		os.Exit(3)
	}
	for last := 5 + min(step, 1); err == nil && step < last; {
		rand.Read(noise)
		var flags client.Flags
		if step++; flaw == "pins" {
			flags = client.Pin
		}
		err = k.Checkpoint(step, client.Required|flags)
		if err == nil || errors.Is(err, client.ErrUnrecorded) {
			_, err = k.Wait(client.Saved, client.Forever)
		}
		if errors.Is(err, client.ErrUnrecorded) {
			err = nil
		}
	}
	if flaw == "no-close" {
		os.Exit(0)
	}
	if err = errors.Join(err, k.Close()); err != nil || flaw == "poisoned" && step == 5 {
		log.Fatal(err)
	}
}

func flawedRank(flaw string) []string { return []string{"env", "FLAW=" + flaw, os.Args[0]} }

func wantNotice(t *testing.T, c *local.Cluster, state string) {
	st, err := store.Open(c.Store())
	require.NoError(t, err)
	defer st.Close()
	n, err := jobstate.Read(context.Background(), st)
	require.NoError(t, err)
	require.Equal(t, state, n.GetState())
}

func TestEveryPinIsDurableAtTheExit(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{StoreRate: "2MB/s"})
	start(t, run(c, ""), flawedRank("pins")).wantExit(0)
	status, err := c.Status(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Checkpoints, 5)
	for _, k := range status.Checkpoints {
		stored, err := reader.Open(t.Context(), c.Store(), k.Id)
		require.NoError(t, err)
		stored.Close()
	}
	wantNotice(t, c, jobstate.Finished)
}

func TestAJobThatNeverClosesOrRestoresHasNotFinished(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{})
	j := start(t, run(c, ""), flawedRank("no-close"))
	j.wantExit(70)
	require.Contains(t, j.said(), "without kedge_close")
	wantNotice(t, c, jobstate.GaveUp)

	j = start(t, run(c, ""), flawedRank("no-restore"))
	j.wantExit(70)
	require.Contains(t, j.said(), "checkpoints are refused")
	require.NotContains(t, j.said(), "launch 2")
}

func TestAnotherJobsStoreIsFinal(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{})
	start(t, run(c, "--ranks 2"), flawedRank("none")).wantExit(0)
	for reason, j := range map[string]func() *job{
		"saved with 2 ranks, not 3": func() *job { return start(t, run(c, "--ranks 3"), flawedRank("none")) },
		"the store holds job":       func() *job { return start(t, run(c, "--ranks 2"), words("env KEDGE_JOB=other"), flawedRank("none")) },
	} {
		j := j()
		j.wantExit(70)
		require.Regexp(t, "gave up: .*"+reason, j.said())
		require.NotContains(t, j.said(), "launch 2:")
	}
}

func TestFallingBackKeepsWhatItLeaves(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{})
	j := start(t, run(c, "--fall-back 1 --max-failures 1"), flawedRank("poisoned"))
	j.wantExit(0)
	require.EqualValues(t, 6, durableStep(t, c.Store()))
	status, err := c.Status(t.Context())
	require.NoError(t, err)
	left := status.Checkpoints[0]
	require.Equal(t, []any{int64(5), true, "durable"}, []any{left.Step, left.Pinned, left.State})
}

// By the time of the outage, every voter that the store's lease listed at the start has another address.
func TestTheLeadersDeathInAStoreOutage(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, local.Config{Nodes: 3, Racks: 3, Spares: 2})
	j := start(t, run(c, ""), model(t))
	j.awaitSave(1)
	starts := len(j.events.Events(ocean.Started))
	require.NoError(t, c.Kill("all"))
	require.NoError(t, c.Start(t.Context(), "all"))
	j.awaitSave(starts + 1)
	var status *pb.Status
	j.await("five voters", func() bool {
		status, _ = c.Status(t.Context())
		return len(status.GetNodes()) == 5 && !slices.ContainsFunc(status.Nodes, func(n *pb.NodeStatus) bool { return !n.Voter })
	})
	require.NoError(t, c.Kill("store"))
	j.awaitMessage("no checkpoint is reaching the store")
	before := len(j.said())
	require.NoError(t, c.Kill(status.Leader))
	// The leader may have been a spare, whose death alone needs no relaunch.
	require.NoError(t, c.Kill(status.Nodes[slices.IndexFunc(status.Nodes, func(n *pb.NodeStatus) bool {
		return n.Connected > 0 && n.Hello.Name != status.Leader
	})].Hello.Name))
	j.await("a relaunch", func() bool { return strings.Contains(j.said()[before:], "ranks on") })
}
