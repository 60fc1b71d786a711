package epoch

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

var start = time.Unix(0, 0)

func watcher(t *testing.T, dir, allocation string) *Watcher {
	st, err := store.Open(dir)
	require.NoError(t, err)
	t.Cleanup(func() { st.Close() })
	return &Watcher{Store: st, Hello: &pb.Hello{ControlAddress: allocation + ":1", Allocation: allocation}, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0))}
}

func look(t *testing.T, w *Watcher, after time.Duration) View {
	view, err := w.Look(t.Context(), start.Add(after))
	require.NoError(t, err)
	return view
}

func TestALeaseLapsesOnlyWhileItStandsStill(t *testing.T) {
	dir := t.TempDir()
	leader, other := watcher(t, dir, "a"), watcher(t, dir, "a")
	first := look(t, leader, 0)
	require.NotNil(t, first.Claimed.State)
	for beat := range uint64(5) {
		require.NoError(t, ledger.Renew(t.Context(), leader.Store, first.Entry, &pb.Lease{Beat: beat + 1}))
		require.Nil(t, look(t, other, time.Duration(beat)*time.Hour).Claimed.State)
	}
	require.EqualValues(t, ledger.FirstTimedEpoch+1, look(t, other, 5*time.Hour).Claimed.Epoch())
	require.ErrorIs(t, ledger.Check(t.Context(), leader.Store, first.Entry), ledger.ErrFenced)
}

func TestAnEndedLeaseIsNotWaitedForUnlessItsLeaderGoesOn(t *testing.T) {
	for _, goesOn := range []bool{false, true} {
		dir := t.TempDir()
		leader, next := watcher(t, dir, "a"), watcher(t, dir, "b")
		first := look(t, leader, 0)
		require.NoError(t, ledger.EndLease(t.Context(), leader.Store, first.Entry))
		if goesOn {
			require.NoError(t, ledger.Renew(t.Context(), leader.Store, first.Entry, &pb.Lease{Beat: 1}))
		}
		look(t, next, 0)
		require.Equal(t, goesOn, look(t, next, time.Second).Claimed.State == nil)
	}
}

func TestAStoreThatHasLostItsLogIsNotTakenForNew(t *testing.T) {
	w := watcher(t, t.TempDir(), "a")
	require.NoError(t, w.Store.Put(t.Context(), ledger.Dir(7, 8)+"/manifest-7", strings.NewReader("data")))
	_, err := w.Look(t.Context(), start)
	require.Equal(t, errcode.Unsafe, errcode.CodeOf(err))
	require.ErrorContains(t, err, "log/")
}

func TestASecondAllocationIsRefusedButACopiedStoreIsFree(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	leader, second := watcher(t, dir, "a"), watcher(t, dir, "b")
	first := look(t, leader, 0)
	require.Nil(t, look(t, second, 0).Entry)
	require.NoError(t, ledger.Renew(t.Context(), leader.Store, first.Entry, &pb.Lease{Beat: 1}))
	_, err := second.Look(t.Context(), start)
	require.Equal(t, errcode.Denied, errcode.CodeOf(err))

	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	third := watcher(t, copied, "b")
	look(t, third, 0)
	require.NoError(t, ledger.Renew(t.Context(), leader.Store, first.Entry, &pb.Lease{Beat: 2}))
	require.EqualValues(t, ledger.FirstTimedEpoch+1, look(t, third, time.Minute).Claimed.Epoch())
	require.NoError(t, ledger.Check(t.Context(), leader.Store, first.Entry))
}

func TestAStoreInUseIsNotTakenForACopyAtAnotherMountPoint(t *testing.T) {
	dir := t.TempDir()
	leader, other := watcher(t, dir, "a"), watcher(t, dir, "a")
	other.location = "/mnt/elsewhere"
	first := look(t, leader, 0)
	require.Nil(t, look(t, other, 0).Entry)
	require.NoError(t, ledger.Renew(t.Context(), leader.Store, first.Entry, &pb.Lease{Beat: 1}))
	_, err := other.Look(t.Context(), start)
	require.Equal(t, errcode.Denied, errcode.CodeOf(err))
	require.ErrorContains(t, err, "same path")
}

func TestSalvageGoesOnPastADestroyedEntryUnderAHigherEpoch(t *testing.T) {
	dir := t.TempDir()
	w := watcher(t, dir, "a")
	look(t, w, 0)
	look(t, w, 0)
	require.EqualValues(t, ledger.FirstTimedEpoch+1, look(t, w, time.Hour).Entry.Epoch)
	salvaged, err := Salvage(t.Context(), w.Store, w.Rand, start, nil)
	require.NoError(t, err)
	require.False(t, salvaged)

	files, _ := filepath.Glob(filepath.Join(dir, "log", "*02*"))
	require.Len(t, files, 2)
	for _, file := range files {
		require.NoError(t, os.Truncate(file, 0))
	}
	w = watcher(t, dir, "a")
	_, err = w.Look(t.Context(), start)
	require.ErrorContains(t, err, "kedge recover")
	salvaged, err = Salvage(t.Context(), w.Store, w.Rand, start, nil)
	require.NoError(t, err)
	require.True(t, salvaged)
	look(t, w, 0)
	require.EqualValues(t, ledger.FirstTimedEpoch+3, look(t, w, time.Second).Claimed.Epoch(), "no lease is waited out")
}

// spy calls read before each manifest is read.
type spy struct {
	store.Store
	read func()
}

func (s spy) Get(ctx context.Context, key string) ([]byte, error) {
	if strings.Contains(key, "manifest") {
		s.read()
	}
	return s.Store.Get(ctx, key)
}

func TestOnlyTheWinnerReadsManyPinsAndKeepsItsLeaseMeanwhile(t *testing.T) {
	dir := t.TempDir()
	winner, rival := watcher(t, dir, "a"), watcher(t, dir, "a")
	entry := look(t, winner, 0).Entry
	const pins = 50
	for id := range uint64(pins) {
		entry.Durable = append(entry.Durable, &pb.DurableEntry{Id: id, Dir: ledger.Dir(id, id)})
		require.NoError(t, ledger.WriteManifest(t.Context(), winner.Store, ledger.Dir(id, id), &pb.Record{Id: id}))
	}
	entry.Number++
	require.NoError(t, ledger.Append(t.Context(), winner.Store, entry))
	look(t, winner, 0)
	look(t, rival, 0)

	now := time.Hour
	var turn sync.Mutex // the manifests are read side by side
	winner.Store = spy{winner.Store, func() {
		turn.Lock()
		defer turn.Unlock()
		now += 200 * time.Millisecond
		require.Nil(t, look(t, rival, now).Claimed.State)
	}}
	require.Len(t, look(t, winner, now).Claimed.Checkpoints, pins)
}

// overtaken calls rival after each entry that is created.
type overtaken struct {
	store.Store
	rival func()
}

func (s overtaken) Create(ctx context.Context, key string, data []byte) error {
	defer s.rival()
	return s.Store.Create(ctx, key, data)
}

func TestSalvageSucceedsIfAnAgentClaimsRightAfterIt(t *testing.T) {
	dir := t.TempDir()
	w := watcher(t, dir, "a")
	look(t, w, 0)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "log", "000000000002"), nil, 0o600))
	salvaged, err := Salvage(t.Context(), overtaken{w.Store, func() {
		look(t, w, 0)
		require.NotNil(t, look(t, w, time.Hour).Claimed.State)
	}}, w.Rand, start, nil)
	require.NoError(t, err)
	require.True(t, salvaged)
}

func TestAnAgentFollowsNoOtherJobsLog(t *testing.T) {
	dir := t.TempDir()
	young, old := watcher(t, dir, "b"), watcher(t, dir, "a")
	young.Identity, old.Identity = []byte("young"), []byte("old")
	require.Equal(t, young.Identity, look(t, young, 0).Entry.Identity)
	_, err := old.Look(t.Context(), start)
	require.ErrorContains(t, err, "another job's store")
}
