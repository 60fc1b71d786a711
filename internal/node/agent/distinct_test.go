package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/board"
)

func TestNoBundleIsOfferedUntilThePartnersDiskHasProvedDistinct(t *testing.T) {
	const partnersID, anotherID = 7, 9
	for _, found := range []uint64{partnersID, anotherID} {
		dir, disk, b := t.TempDir(), &distinctDisk{}, board.New(t.Context(), "a", slog.New(slog.DiscardHandler))
		life, refuse := context.WithCancelCause(t.Context())
		own, err := disk.begin(dir, refuse)
		require.NoError(t, err)
		offered := func(trouble string) bool {
			b.Lock()
			defer b.Unlock()
			attempt := &pb.AttemptReport{Bundle: &pb.Bundle{}}
			disk.withhold(&pb.Report{DiskTrouble: trouble, Runs: []*pb.RunReport{{Attempts: []*pb.AttemptReport{attempt}}}})
			return attempt.Bundle != nil
		}
		// A pipe is a file that is slow to answer.
		require.NoError(t, syscall.Mkfifo(filepath.Join(dir, "theirs"), 0o600))
		theirs, err := medium.SiteOf(dir, "theirs")
		require.NoError(t, err)
		b.Lock()
		b.Orders = &pb.Orders{Partners: []*pb.Peer{{Name: "b", Disk: partnersID, DiskSite: &pb.DiskSite{Mount: own.Mount + 1, Path: []byte(theirs.Path)}}}}
		disk.check(b)
		b.Unlock()
		require.False(t, offered(""))
		require.True(t, offered("it hangs"))

		require.NoError(t, os.WriteFile(filepath.Join(dir, "theirs"), cluster.DiskFile(found), 0o600))
		select {
		case <-life.Done():
			require.ErrorContains(t, context.Cause(life), "b uses too")
		case <-b.Changed():
		}
		require.Equal(t, found == anotherID, offered(""))
		refuse(nil)
	}
}
