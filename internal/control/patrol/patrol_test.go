package patrol

import (
	"context"
	"io"
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// site is a store that has every file of its catalog. Any call but a read panics.
type site struct {
	store.Store
	cat    catalog.Catalog
	now    time.Time
	patrol Patrol
	opens  int
	seen   map[string]int
	fault  func(key string) error
}

func newSite(checkpoints, nodes int) *site {
	claim, manifests := &pb.Ledger{Number: 1, Epoch: 1}, map[uint64]*pb.Record{}
	for id := uint64(1); id <= uint64(checkpoints); id++ {
		claim.Durable, manifests[id] = append(claim.Durable, &pb.DurableEntry{Id: id, Dir: ledger.Dir(id, id)}), &pb.Record{Id: id}
		for node := range nodes - int(id)%2 { // the job has not always had the same size
			manifests[id].Bundles = append(manifests[id].Bundles, &pb.Bundle{Id: uint64(node)})
		}
	}
	return &site{cat: catalog.New(claim, manifests), now: time.Unix(1_800_000_000, 0), seen: map[string]int{}, fault: func(string) error { return nil }}
}

func (s *site) Get(_ context.Context, key string) ([]byte, error) {
	s.opens++
	switch err := s.fault(key); {
	case err != nil:
		return nil, err
	case key == "log/000000000001":
		return ledger.Encode(s.cat.Stored), nil
	case strings.HasPrefix(key, "log/"):
		return nil, fs.ErrNotExist
	}
	s.seen[key]++
	return ledger.Encode(&pb.Record{}), nil
}

func (s *site) Read(ctx context.Context, key string, _, _ int64) (io.ReadCloser, error) {
	_, err := s.Get(ctx, key)
	return io.NopCloser(strings.NewReader("KEDGEBDL")), err
}

func (*site) Properties() store.Properties { return store.Properties{AtOnce: 1} }

// List is asked only once the log's entry has been missed.
func (*site) List(context.Context, string) ([]string, error) { return nil, nil }

// pass steps a leader ten times a second, on a store that answers at once.
func (s *site) pass(t *testing.T, d time.Duration) (spoiled []storejob.KeptFile) {
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(time.Second / 10) {
		if job := s.patrol.Next(s.now, s.cat); job != nil {
			require.Nil(t, s.patrol.Next(s.now.Add(time.Hour), s.cat), "one job at a time")
			require.Equal(t, time.Hour, s.patrol.Waited(s.now.Add(time.Hour)))
			if storejob.Run(t.Context(), s, s.cat.Stored, job) == nil {
				s.cat.Apply(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Patrolled{Patrolled: job.Reached}}))
			}
			s.patrol.Done(s.now)
			spoiled = append(spoiled, job.Spoiled...)
		}
	}
	return spoiled
}

func TestAt2048NodesEveryFileIsReadOnceALapAtUnder20OpensASecond(t *testing.T) {
	const kept, nodes, lap = 10, 2048, 1281 * time.Second
	s := newSite(kept, nodes)
	require.Empty(t, s.pass(t, lap))
	require.Len(t, s.seen, kept*(nodes+2)-kept/2)
	for key, times := range s.seen {
		require.Equal(t, 1, times, key)
	}
	require.Less(t, float64(s.opens)/lap.Seconds(), 20.0)
	t.Logf("%.1f opens a second", float64(s.opens)/lap.Seconds())
}

func TestEvenAPurgedStoreGetsUnder70OpensASecond(t *testing.T) {
	s := newSite(100, 2048)
	s.fault = func(key string) error {
		if strings.HasSuffix(key, ".copy") || strings.HasSuffix(key, ".bundle") {
			return fs.ErrNotExist
		}
		return nil
	}
	for range 10 {
		s.opens = 0
		require.Len(t, s.pass(t, rest), filesPerJob)
		require.Less(t, float64(s.opens)/rest.Seconds(), 70.0)
	}
}

func TestAPurgedCheckpointAmongAHundredShowsInTenSeconds(t *testing.T) {
	s := newSite(100, 2048)
	s.pass(t, time.Minute)
	s.fault = func(key string) error {
		if strings.HasPrefix(key, ledger.Dir(3, 3)+"/") {
			return fs.ErrNotExist
		}
		return nil
	}
	require.EqualValues(t, 3, s.pass(t, 10*time.Second)[0].Record.Id)
}

func TestASmallJobRestsBetweenLapsWhateverTheLastClockSaid(t *testing.T) {
	s := newSite(2, 2)
	s.cat.Next.Patrol = &pb.Patrol{LapUnixMs: s.now.AddDate(1, 0, 0).UnixMilli()}
	s.pass(t, 2*leastLap)
	require.Equal(t, 2, s.seen[ledger.BundleKey(ledger.Dir(1, 1), 0, 0)])
}

func TestNoOutageIsTakenForAPurge(t *testing.T) {
	for _, errno := range []error{syscall.ENOENT, syscall.EIO, syscall.ESTALE, syscall.EACCES} {
		for begins := range 16 {
			for lasts := 1; lasts < 30; lasts++ {
				s := newSite(2, 2)
				s.fault = func(string) error {
					if begins < s.opens && s.opens <= begins+lasts {
						return errno
					}
					return nil
				}
				require.Empty(t, s.pass(t, rest), "%v for %d calls after %d", errno, lasts, begins)
			}
		}
	}
}

func TestAnUnreadableFileDoesNotHoldUpTheLap(t *testing.T) {
	s := newSite(2, 100)
	faults := map[string]error{ledger.BundleKey(ledger.Dir(1, 1), 0, 0): syscall.EIO, ledger.BundleKey(ledger.Dir(2, 2), 99, 99): fs.ErrNotExist}
	s.fault = func(key string) error { return faults[key] }
	spoiled := s.pass(t, leastLap)
	require.Len(t, spoiled, 1)
	require.Equal(t, 99, spoiled[0].Position)
}

func TestALapTakesEachFileOfASummaryOnce(t *testing.T) {
	const kept, nodes = 5, 100
	s := newSite(kept, nodes)
	for _, id := range []uint64{1, 2, 4} {
		s.cat.Apply(catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Summarize{Summarize: id}}))
	}
	type file struct {
		dir      string
		position int
	}
	taken := map[file]int{}
	for place := (&pb.Patrol{}); len(taken) == 0 || place.Id != 0; {
		var files []storejob.KeptFile
		files, place = after(place, s.cat.Checkpoints)
		require.LessOrEqual(t, len(files), filesPerJob)
		for _, f := range files {
			taken[file{f.Dir, f.Position}]++
		}
	}
	require.Len(t, taken, kept*(nodes+1)-3)
	for f, times := range taken {
		require.Equal(t, 1, times, f)
	}
}
