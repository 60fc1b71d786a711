package epoch

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

func TestASuccessorClaimsOnlyOnceTheOldVotersAreDead(t *testing.T) {
	dir := t.TempDir()
	old, next := watcher(t, dir, "a"), watcher(t, dir, "b")
	next.TakeOver = true
	look(t, old, 0)
	require.True(t, look(t, next, 0).Successor)
	_, err := next.Look(t.Context(), start.Add(time.Hour))
	require.ErrorIs(t, err, ErrSilent)
	next.Dead = func(context.Context, uint64, []string) bool { return true }
	view := look(t, next, time.Hour)
	require.Equal(t, "b", view.Claimed.Stored.Allocation)
	require.Equal(t, []string{"a"}, view.Entry.Handover.GetDonors(), "its agents may be starting again")
	require.Zero(t, view.Entry.Handover.Newest)
	require.Equal(t, view.Entry.Epoch, look(t, watcher(t, dir, "a"), 0).Entry.GetEpoch())
}

func TestKeepersNeverClaimAJobThatTheyWereNotGiven(t *testing.T) {
	dir := t.TempDir()
	old, keeper := watcher(t, dir, "a"), watcher(t, dir, "b")
	keeper.TakeOver, keeper.Hello.Keeper = true, true
	look(t, old, 0)
	require.True(t, look(t, keeper, 0).Successor)
	keeper.Dead = func(context.Context, uint64, []string) bool { return true }
	view, _ := keeper.Look(t.Context(), start.Add(time.Hour))
	require.Zero(t, view.Claimed)
}

func TestAnyAgentTakesSilentKeepersAsDonors(t *testing.T) {
	for _, ended := range []bool{false, true} {
		dir := t.TempDir()
		keeper, next := watcher(t, dir, "a"), watcher(t, dir, "b")
		keeper.Hello.Keeper = true
		entry := look(t, keeper, 0).Entry
		if ended {
			require.NoError(t, ledger.EndLease(t.Context(), keeper.Store, entry))
		}
		require.ErrorIs(t, Vacate(t.Context(), keeper.Store, entry.Epoch, 0), ledger.ErrFenced) // a command's claim has no lease of its own
		look(t, next, 0)
		claimed := look(t, next, time.Second).Claimed.Stored
		require.Nil(t, claimed.Keeping)
		if ended {
			require.Nil(t, claimed.Handover)
		} else {
			require.Equal(t, []string{"a"}, claimed.Handover.GetDonors())
		}
	}
}

func TestAnAgentFollowsNoClaimOnABackup(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	yesterday, running, restarted := watcher(t, dir, "a"), watcher(t, dir, "b"), watcher(t, dir, "b")
	require.NoError(t, ledger.EndLease(t.Context(), yesterday.Store, look(t, yesterday, 0).Entry))
	require.NoError(t, os.CopyFS(backup, os.DirFS(dir)))
	look(t, running, 0)
	joined := look(t, running, time.Second).Claimed.Stored
	look(t, running, time.Second) // the backup's claim will have the number of this entry

	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, os.CopyFS(dir, os.DirFS(backup)))
	today := time.Since(start)
	look(t, restarted, today)
	require.Greater(t, look(t, restarted, today+time.Second).Claimed.Stored.Epoch, joined.Epoch)
	running.LostLeader()
	view, err := running.Look(t.Context(), start.Add(today))
	require.ErrorContains(t, err, "which this agent was in")
	require.Nil(t, view.Entry)
}

func TestASuccessorWaitsForNoAllocationThatHasEndedInOrder(t *testing.T) {
	dir := t.TempDir()
	old, next := watcher(t, dir, "a"), watcher(t, dir, "b")
	next.TakeOver = true
	require.NoError(t, ledger.EndLease(t.Context(), old.Store, look(t, old, 0).Entry))
	next.Dead = func(context.Context, uint64, []string) bool { return true }
	look(t, next, 0)
	claimed := look(t, next, time.Second).Claimed.Stored
	require.Equal(t, "b", claimed.Allocation)
	require.Nil(t, claimed.Handover)
}

func TestADonorTakesBackAJobThatNobodyClaims(t *testing.T) {
	dir := t.TempDir()
	old, next, other := watcher(t, dir, "a"), watcher(t, dir, "b"), watcher(t, dir, "c")
	require.ErrorIs(t, Cede(t.Context(), old.Store, look(t, old, 0).Entry.Epoch, &pb.Cession{To: "b"}), ledger.ErrFenced)
	for _, after := range []time.Duration{0, 5 * time.Second} {
		require.Nil(t, look(t, old, after).Entry)
		require.Nil(t, look(t, other, 2*after).Entry)
	}
	back := look(t, old, 10*time.Second).Claimed.Stored
	require.Equal(t, "a", back.Allocation)
	require.Equal(t, []string{"b"}, back.Handover.Donors)
	require.Equal(t, back.Epoch, look(t, next, 0).Entry.Epoch)

	back.Number, back.Handover = back.Number+1, nil
	require.NoError(t, ledger.Append(t.Context(), old.Store, back))
	_, err := next.Look(t.Context(), start.Add(time.Hour))
	require.ErrorIs(t, err, ErrReleased)
}

func TestASuccessorClaimsAtItsFirstSightOfTheCession(t *testing.T) {
	dir := t.TempDir()
	old := watcher(t, dir, "a")
	require.ErrorIs(t, Cede(t.Context(), old.Store, look(t, old, 0).Entry.Epoch, &pb.Cession{To: "b"}), ledger.ErrFenced)
	require.NotNil(t, look(t, watcher(t, dir, "b"), 0).Claimed.State)
}

// The old agents may be starting again, with saved checkpoints that the store lacks.
func TestALateSuccessorKeepsAsADonorAnAllocationThatDiedInADrain(t *testing.T) {
	w := watcher(t, t.TempDir(), "b")
	w.role = heir
	claim := &pb.Ledger{Epoch: 2, Allocation: "a", Job: "model", Floor: 1, Unfinished: []*pb.Unfinished{{Id: 2}}}
	w.keepDonors(claim)
	require.Equal(t, []string{"a"}, claim.Handover.GetDonors())
	require.True(t, claim.Handover.Unasked)
	require.NotZero(t, claim.Handover.Newest, "a restore waits for it")
}

// Between two drains, or while they rest, the log has no word of the checkpoints that are saved.
func TestAnAllocationThatDiedBetweenDrainsMayHaveNewerCheckpoints(t *testing.T) {
	w := watcher(t, t.TempDir(), "b")
	w.role = heir
	claim := &pb.Ledger{Epoch: 2, Allocation: "a", Job: "model", Floor: 1}
	w.keepDonors(claim)
	require.NotZero(t, claim.Handover.Newest)
}
