package cluster

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

func TestRecordsAndNoticesOutliveTheAgentUnlessTheyAreTorn(t *testing.T) {
	dir := t.TempDir()
	reopen := func() *records {
		r, err := openRecords(dir, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return r
	}
	r := reopen()
	r.want([]*pb.Record{{Id: 1, Job: "ocean"}, {Id: 2, Job: "ocean"}}, nil)
	r.wantNotices(&pb.Notices{Gaps: []*pb.Gap{{After: 3, Before: 9}}})
	require.Zero(t, r.keptNotices().Len(), "it is not synced yet")
	require.NoError(t, r.catchUp(t.Context()))

	for key, left := range map[string]struct{ records, notices int }{recordKey(2): {1, 1}, noticesKey: {2, 0}} {
		path := filepath.Join(dir, key)
		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, n := range []int{0, 5, 14, len(whole) - 32, len(whole) - 16} {
			for _, torn := range [][]byte{whole[:n], slices.Concat(whole[:n], make([]byte, len(whole)-n))} {
				require.NoError(t, os.WriteFile(path, torn, 0o600))
				r := reopen()
				ids, _ := r.list()
				require.Len(t, ids, left.records)
				require.Equal(t, left.notices, r.keptNotices().Len())
			}
		}
		require.NoError(t, os.WriteFile(path, whole, 0o600))
	}

	r = reopen()
	require.EqualValues(t, 9, r.keptNotices().Gaps[0].Before)

	released := &pb.Notices{Gaps: []*pb.Gap{{After: 7, Before: 7, OldPinRunId: "run", OldPinSeq: 2}}}
	require.NoError(t, os.WriteFile(filepath.Join(dir, noticesKey), ledger.Encode(released), 0o600))
	require.True(t, proto.Equal(&pb.Notices{Pins: []*pb.PinnedCall{{Id: 7, RunId: "run", Seq: 2}}}, reopen().keptNotices()), "a pin as release 0.1.0 kept it")
	r.wantNotices(&pb.Notices{})
	require.NoError(t, r.catchUp(t.Context()))
	require.Zero(t, reopen().keptNotices().Len())
}

// scriptedDisk ends each write with the next result, and hangs until there is one.
type scriptedDisk struct {
	store.Store
	results chan error
}

func (d scriptedDisk) Put(ctx context.Context, _ string, _ io.Reader) error { return d.Delete(ctx, "") }

func (d scriptedDisk) Delete(ctx context.Context, _ string) error {
	select {
	case err := <-d.results:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestASickDisksRecordsAreListedAsUnsyncedAndItsNoticesNotAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, err := openRecords("", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		disk := scriptedDisk{results: make(chan error)}
		r.disk = disk
		go r.run(t.Context())
		expect := func(unsynced bool, ids ...uint64) {
			t.Helper()
			synctest.Wait()
			listed, flagged := r.list()
			require.Equal(t, ids, listed)
			require.Equal(t, unsynced, flagged)
		}

		r.wantNotices(&pb.Notices{Gaps: []*pb.Gap{{After: 3, Before: 9}}})
		r.want([]*pb.Record{{Id: 1}}, nil)
		expect(false)
		time.Sleep(2 * time.Second)
		expect(true, 1)
		<-r.changed
		r.want([]*pb.Record{{Id: 2}}, []uint64{1})
		<-r.changed
		expect(true, 2)
		require.Len(t, r.inherited(1, 0), 1, "the next epoch hears of it")

		for range 9 {
			disk.results <- errors.New("input/output error")
			expect(true, 2)
			require.Zero(t, r.keptNotices().Len())
		}
		close(disk.results)
		time.Sleep(2 * time.Second)
		expect(false, 2)
		require.Equal(t, 1, r.keptNotices().Len())
	})
}
