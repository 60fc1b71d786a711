package epoch

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/retention"
	"halyard.example/kedge/internal/store"
)

// job plays a leader that keeps two checkpoints.
type job struct {
	*testing.T
	dir   string
	store store.Store
	cat   catalog.Catalog
}

func newJob(t *testing.T) *job {
	dir := t.TempDir()
	w := watcher(t, dir, "a")
	j := &job{t, dir, w.Store, look(t, w, 0).Claimed}
	j.log(&pb.Entry{Op: &pb.Entry_Activate{Activate: true}},
		catalog.Upkeep(&pb.Upkeep{Op: &pb.Upkeep_Keep_{Keep: &pb.Upkeep_Keep{Saved: 2, Durable: 2}}}),
		&pb.Entry{Op: &pb.Entry_Begin_{Begin: &pb.Entry_Begin{Run: &pb.Run{Id: "run"}}}})
	return j
}

func (j *job) log(entries ...*pb.Entry) {
	require.NoError(j, flush(j.Context(), j.store, j.cat, entries...))
}

// drain makes a checkpoint of each step durable, and deletes what that pushes out.
func (j *job) drain(steps ...int64) (id uint64) {
	for _, step := range steps {
		id = j.cat.LastId + 1
		record := &pb.Record{Job: "ocean", Size: 1, Step: step, Run: j.cat.Run.Origin, Bundles: []*pb.Bundle{{Id: id}}}
		j.log(&pb.Entry{Op: &pb.Entry_Commit_{Commit: &pb.Entry_Commit{Record: record}}}, &pb.Entry{Op: &pb.Entry_Drain{Drain: &pb.Drain{Id: id}}})
		dir := j.cat.Find(id).Dir
		require.NoError(j, j.store.Put(j.Context(), ledger.BundleKey(dir, 0, id), strings.NewReader("KEDGEBDL")))
		require.NoError(j, ledger.WriteManifest(j.Context(), j.store, dir, record))
		j.log(&pb.Entry{Op: &pb.Entry_Manifest{Manifest: id}})
		for _, old := range j.cat.Policy().Retained(catalog.Limits{Saved: 2, Durable: retention.Rule{Last: 2}}, (*pb.Checkpoint).Durable).Collect {
			j.log(&pb.Entry{Op: &pb.Entry_Collect{Collect: old}})
		}
		require.NoError(j, ledger.Sweep(j.Context(), j.store, j.cat.Stored, j.cat.LastDrain, j.cat.DirsInUse()))
	}
	return id
}

// ended leaves the store as a command does, so that no lease has to be waited out.
func (j *job) ended() {
	require.ErrorIs(j, Vacate(j.Context(), j.store, j.cat.Epoch(), 0), ledger.ErrFenced)
}

func (j *job) do(command *pb.Command) uint64 {
	id, err := NewVisitor(j.store).Do(j.Context(), command)
	require.NoError(j, err)
	return id
}

func bundles(t *testing.T, dir string) int {
	files, err := filepath.Glob(filepath.Join(dir, "checkpoints", "*", "*", "*.bundle"))
	require.NoError(t, err)
	return len(files)
}

// nextAgents returns the catalog that the next agents on the store in dir start with.
func nextAgents(t *testing.T, dir string) catalog.Catalog {
	w := watcher(t, dir, "next")
	look(t, w, 0)
	return look(t, w, time.Hour).Claimed
}

func TestCommandsOnTheStoreAlone(t *testing.T) {
	j := newJob(t)
	first := j.drain(10)
	j.log(&pb.Entry{Op: &pb.Entry_Pin{Pin: first}})
	second, third := j.drain(20), j.drain(30)
	j.ended()

	j.do(&pb.Command{Verb: pb.Command_UNPIN, Id: first})
	require.Equal(t, 2, bundles(t, j.dir))
	j.do(&pb.Command{Verb: pb.Command_PIN, Id: second, Note: "spin-up"})
	back := j.do(&pb.Command{Verb: pb.Command_ROLLBACK, Step: new(int64(20)), PinNewer: true})

	top, err := ledger.Top(t.Context(), j.store)
	require.NoError(t, err)
	_, err = NewVisitor(j.store).Do(t.Context(), &pb.Command{Verb: pb.Command_PIN, Id: first})
	require.Equal(t, errcode.Invalid, errcode.CodeOf(err))
	cat := nextAgents(t, j.dir)
	require.Equal(t, top+1, cat.Stored.Number, "a command that is refused writes nothing")
	require.Len(t, cat.Candidates(), 1)
	require.Equal(t, back, cat.Candidates()[0].Record.Id)
	require.EqualValues(t, 20, cat.Find(back).Record.Step)
	require.True(t, cat.Pinned(third) && cat.Find(third).PassedOver)
	require.Equal(t, "spin-up", catalog.PinNote(cat.Next, second))
	require.Greater(t, cat.Next.Run, j.cat.Run.Number, "the old run cannot be resumed")

	j.cat = cat
	j.ended()
	j.do(&pb.Command{Verb: pb.Command_RESET})
	require.Zero(t, bundles(t, j.dir))
	require.Empty(t, nextAgents(t, j.dir).Next.Job)
}

// leading renews a lease before every read.
type leading struct {
	store.Store
	renew func()
}

func (s leading) List(ctx context.Context, dir string) ([]string, error) {
	s.renew()
	return s.Store.List(ctx, dir)
}

func TestACommandLeavesALiveLeaderAloneAndFencesASilentOne(t *testing.T) {
	j := newJob(t)
	j.drain(10)
	lease, reset := &pb.Lease{}, &pb.Command{Verb: pb.Command_RESET}
	_, err := NewVisitor(leading{j.store, func() {
		lease.Beat++
		require.NoError(t, ledger.Renew(t.Context(), j.store, j.cat.Stored, lease))
	}}).Do(t.Context(), reset)
	require.ErrorContains(t, err, "agents are using the store")
	require.Equal(t, 1, bundles(t, j.dir))

	j.do(reset)
	require.ErrorIs(t, ledger.Renew(t.Context(), j.store, j.cat.Stored, lease), ledger.ErrFenced)
}

// Every pairing of the log at one time with the data at another, and with no log at all.
func TestACopyLosesNothingWheneverItsLogWasTaken(t *testing.T) {
	j := newJob(t)
	times := []string{t.TempDir()}
	for step := range int64(4) {
		j.drain(step + 1)
		times = append(times, t.TempDir())
		require.NoError(t, os.CopyFS(times[step+1], os.DirFS(j.dir)))
	}
	for logAt := range times {
		for dataAt := 1; dataAt < len(times); dataAt++ {
			dir := t.TempDir()
			require.NoError(t, os.CopyFS(dir+"/checkpoints", os.DirFS(times[dataAt]+"/checkpoints")))
			if logAt > 0 {
				require.NoError(t, os.CopyFS(dir+"/log", os.DirFS(times[logAt]+"/log")))
			}
			before, w := bundles(t, dir), watcher(t, dir, "b")
			if logAt != dataAt && (logAt != 2 || dataAt != 1) { // there, the newest is merely missing
				_, _ = w.Look(t.Context(), start)
				_, err := w.Look(t.Context(), start.Add(time.Hour))
				require.Equal(t, errcode.Unsafe, errcode.CodeOf(err), "log %d, data %d", logAt, dataAt)
				require.ErrorContains(t, err, "kedge recover")
			}
			for _, needed := range []bool{logAt != dataAt, false} {
				salvaged, err := Salvage(t.Context(), w.Store, w.Rand, start, nil)
				require.NoError(t, err)
				require.Equal(t, needed, salvaged)
			}
			cat := nextAgents(t, dir)
			require.NoError(t, ledger.Sweep(t.Context(), w.Store, cat.Stored, cat.LastDrain, cat.DirsInUse()))
			require.Equal(t, before, bundles(t, dir))
			require.Len(t, slices.DeleteFunc(slices.Clone(cat.Checkpoints), (*pb.Checkpoint).Lost), before)
			require.Len(t, cat.Checkpoints, before+min(2, max(0, logAt-dataAt)), "those that are newer than the data may yet come")
			if logAt != dataAt {
				require.Len(t, cat.Next.Pins, before, "any of them may have been pinned")
			}
			require.EqualValues(t, dataAt, cat.Candidates()[0].Record.Step, "log %d, data %d", logAt, dataAt)
			require.Equal(t, "ocean", cat.Next.Job)
		}
	}
}

func TestOnlyTheLeaseThatWasSeenIsSkipped(t *testing.T) {
	j := newJob(t)
	pin := &pb.Command{Verb: pb.Command_PIN, Id: j.drain(10)}
	skipping := func() *Visitor {
		v := NewVisitor(j.store)
		_, err := v.Look(t.Context())
		require.NoError(t, err)
		v.SkipLease()
		return v
	}
	beat := func(n uint64) {
		require.NoError(t, ledger.Renew(t.Context(), j.store, j.cat.Stored, &pb.Lease{Beat: n}))
	}
	synctest.Test(t, func(t *testing.T) {
		v := skipping()
		time.Sleep(time.Second)
		beat(1)
		time.AfterFunc(time.Second, func() { beat(2) })
		_, err := v.Do(t.Context(), pin)
		require.ErrorContains(t, err, "agents are using the store")
		start := time.Now()
		_, err = skipping().Do(t.Context(), pin)
		require.NoError(t, err)
		require.Zero(t, time.Since(start))
	})
}

func TestAClaimTakesInThePinNotesOfRelease04Once(t *testing.T) {
	j := newJob(t)
	j.log(&pb.Entry{Op: &pb.Entry_Pin{Pin: j.drain(10)}})
	other := j.drain(30)
	j.ended()
	for _, step := range []string{"10", "-20"} {
		require.NoError(t, j.store.Put(t.Context(), "unheard-pins/"+step, strings.NewReader("")))
	}
	missed := func() []*pb.MissedPin {
		cat, err := NewVisitor(j.store).open(t.Context())
		require.NoError(t, err)
		return cat.MissedPins()
	}
	j.do(&pb.Command{Verb: pb.Command_PIN, Id: other})
	require.NoFileExists(t, filepath.Join(j.dir, "unheard-pins", "-20"))
	require.Len(t, missed(), 1)
	require.EqualValues(t, -20, missed()[0].Step)
	j.do(&pb.Command{Verb: pb.Command_UNPIN, Missed: true})
	require.Empty(t, missed())
}

func TestSalvageKeepsListingACheckpointWhoseDirectoryIsAway(t *testing.T) {
	j := newJob(t)
	away := j.cat.Find(j.drain(10))
	j.drain(20)
	require.NoError(t, os.Rename(filepath.Join(j.dir, away.Dir), filepath.Join(t.TempDir(), "away")))
	_, err := Salvage(t.Context(), j.store, newRand(), start, func() bool { return true })
	require.NoError(t, err)
	entry, err := ledger.Read(t.Context(), j.store)
	require.NoError(t, err)
	require.Len(t, entry.Durable, 2)
	require.True(t, entry.Durable[0].Lost)
}

func TestSalvageMendsTheManifestOfWhatItLists(t *testing.T) {
	j := newJob(t)
	copies, err := filepath.Glob(filepath.Join(j.dir, j.cat.Find(j.drain(10)).Dir, "manifest-*.copy"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(copies[0]))
	require.NoError(t, os.RemoveAll(filepath.Join(j.dir, "log")))
	_, err = Salvage(t.Context(), watcher(t, j.dir, "b").Store, newRand(), start, nil)
	require.NoError(t, err)
	require.FileExists(t, copies[0])
}
