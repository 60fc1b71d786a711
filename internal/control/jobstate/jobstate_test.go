package jobstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/jobstate"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

func TestANoticeLastsUntilTheJobGoesOn(t *testing.T) {
	st, err := store.Open(t.TempDir())
	require.NoError(t, err)
	defer st.Close()
	var number uint64
	// after returns the notice once the store log has this entry.
	after := func(entry *pb.Ledger) *pb.Notice {
		number++
		entry.Number, entry.Epoch, entry.Claims = number, 1, []uint64{1}
		require.NoError(t, ledger.Append(t.Context(), st, entry))
		n, err := jobstate.Read(t.Context(), st)
		require.NoError(t, err)
		return n
	}
	require.Nil(t, after(&pb.Ledger{Run: 5, Floor: 10}))

	last := &pb.Status{Run: &pb.RunStatus{Number: 5}, Checkpoints: []*pb.CheckpointInfo{{Id: 12}}}
	require.NoError(t, jobstate.Post(t.Context(), st, last, jobstate.GaveUp, "it crashed"))
	n := after(&pb.Ledger{Run: 6, Floor: 12})
	require.Equal(t, "it crashed", n.GetReason(), "its run ended, and its last checkpoint was drained")
	require.NotNil(t, jobstate.Current(n, last))
	require.Nil(t, jobstate.Current(n, &pb.Status{Run: &pb.RunStatus{Number: 7}}))
	require.Nil(t, after(&pb.Ledger{Run: 7, Floor: 13}), "a later run saved")
	require.Nil(t, after(&pb.Ledger{Run: 7, ResetAt: 13}))
}

func TestAnAsideStandsUntilTheNextNoticeAndHidesNone(t *testing.T) {
	ctx := t.Context()
	st, err := store.Open(t.TempDir())
	require.NoError(t, err)
	defer st.Close()
	require.NoError(t, ledger.Append(ctx, st, &pb.Ledger{Number: 1, Epoch: 1, Claims: []uint64{1}}))
	// states returns what the next `kedge run` is told, and what the status is.
	states := func() []string {
		last, err := jobstate.Last(ctx, st)
		require.NoError(t, err)
		shown, err := jobstate.Read(ctx, st)
		require.NoError(t, err)
		return []string{last.GetState(), shown.GetState()}
	}
	require.NoError(t, jobstate.PostAside(ctx, st, jobstate.GaveUp, "no program"))
	require.Equal(t, []string{"", jobstate.GaveUp}, states())

	require.NoError(t, jobstate.Post(ctx, st, nil, jobstate.Running, ""))
	require.NoError(t, jobstate.PostAside(ctx, st, jobstate.GaveUp, "another has the job"))
	require.Equal(t, []string{jobstate.Running, jobstate.Running}, states())
	require.NoError(t, jobstate.Post(ctx, st, nil, jobstate.Finished, ""))
	require.Equal(t, []string{jobstate.Finished, jobstate.Finished}, states())

	require.NoError(t, jobstate.PostAside(ctx, st, jobstate.Starting, ""))
	require.Equal(t, []string{jobstate.Finished, jobstate.Starting}, states())
	require.NoError(t, jobstate.WithdrawAside(ctx, st))
	require.Equal(t, []string{jobstate.Finished, jobstate.Finished}, states())
}
