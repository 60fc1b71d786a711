package epoch

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

func always(context.Context, uint64, []string) bool { return true }

func TestRefusedConnectionsDoNotOutweighALeaseThatBeats(t *testing.T) {
	dir := t.TempDir()
	leader, walled := watcher(t, dir, "a"), watcher(t, dir, "a")
	walled.Dead = always
	first := look(t, leader, 0)
	for beat := range time.Duration(5) {
		require.NoError(t, ledger.Renew(t.Context(), leader.Store, first.Entry, &pb.Lease{Beat: uint64(beat) + 1}))
		require.Nil(t, look(t, walled, beat*time.Second).Claimed.State)
		require.Nil(t, look(t, walled, beat*time.Second+999*time.Millisecond).Claimed.State)
	}
	require.NotNil(t, look(t, walled, 6*time.Second).Claimed.State, "sooner than the lease would lapse")
}

func TestAnotherAllocationTrustsRefusedConnectionsOnlyOnTheSameMachine(t *testing.T) {
	dir := t.TempDir()
	leader, far, near := watcher(t, dir, "a"), watcher(t, dir, "b"), watcher(t, dir, "c")
	leader.Machine, far.Machine, near.Machine = 1, 2, 1
	far.Dead, near.Dead = always, always
	look(t, leader, 0)
	look(t, far, 0)
	look(t, near, 0)
	require.Nil(t, look(t, far, 7*time.Second).Claimed.State)
	require.NotNil(t, look(t, near, time.Second).Claimed.State)
}

func TestAnotherAllocationRefusesAStillLeaseWhoseLeaderAnswers(t *testing.T) {
	dir := t.TempDir()
	leader, second := watcher(t, dir, "a"), watcher(t, dir, "b")
	second.Led = always
	look(t, leader, 0)
	look(t, second, 0)
	_, err := second.Look(t.Context(), start.Add(time.Hour))
	require.ErrorIs(t, err, ErrNotOurs)

	second.location = "/a/copy"
	require.NotNil(t, look(t, second, time.Hour).Claimed.State, "a copy's lease names the original's leader")
}

func TestALookThatHungIsNoPartOfTheTimeThatTheLeaseStoodStill(t *testing.T) {
	dir := t.TempDir()
	leader, back := watcher(t, dir, "a"), watcher(t, dir, "a")
	look(t, leader, 0)
	back.Now = func() time.Time { return start.Add(time.Hour) }
	look(t, back, 0)
	require.Nil(t, look(t, back, time.Hour+time.Second).Claimed.State)
	require.NotNil(t, look(t, back, 2*time.Hour).Claimed.State)
}
