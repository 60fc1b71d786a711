package epoch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

func hear(t *testing.T, guest, usher *Watcher, after time.Duration) (View, error) {
	sight, err := usher.See(t.Context())
	require.NoError(t, err)
	require.Empty(t, sight.Entry.Roster)
	return guest.Hear(t.Context(), start.Add(after), sight)
}

// A claim without the roster would serve before half of the old nodes had joined.
func TestAGuestClaimsOnlyAfterItsOwnReadOfTheRoster(t *testing.T) {
	dir := t.TempDir()
	leader, usher, guest := watcher(t, dir, "a"), watcher(t, dir, "a"), watcher(t, dir, "a")
	listed := proto.CloneOf(look(t, leader, 0).Entry)
	listed.Number, listed.Roster = listed.Number+1, []*pb.Member{{Name: "n0"}, {Name: "n1"}}
	require.NoError(t, ledger.Append(t.Context(), leader.Store, listed))
	for _, after := range []time.Duration{0, time.Hour} {
		view, err := hear(t, guest, usher, after)
		require.NoError(t, err)
		require.Nil(t, view.Claimed.State)
		require.Equal(t, listed.Epoch, view.Entry.Epoch)
		require.Equal(t, after > 0, guest.Overdue(start.Add(after)))
	}
	claimed := look(t, guest, time.Hour)
	require.NotNil(t, claimed.Claimed.State)
	require.Len(t, claimed.Entry.Roster, 2)
}

func TestAGuestOfASecondAllocationIsRefused(t *testing.T) {
	dir := t.TempDir()
	leader, usher, guest := watcher(t, dir, "a"), watcher(t, dir, "b"), watcher(t, dir, "b")
	first := look(t, leader, 0)
	view, err := hear(t, guest, usher, 0)
	require.NoError(t, err)
	require.Nil(t, view.Entry)
	require.NoError(t, ledger.Renew(t.Context(), leader.Store, first.Entry, &pb.Lease{Beat: 1}))
	_, err = hear(t, guest, usher, 0)
	require.Equal(t, errcode.Denied, errcode.CodeOf(err))
}
