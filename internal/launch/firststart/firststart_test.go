package firststart

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWhoseAChangeIs(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	hour := int64(time.Hour)
	began := time.Now().UnixNano() - 3*hour
	for name, c := range map[string]struct {
		note     Note
		modified int64
		want     Writer
	}{
		"between launches":           {Note{Launcher: "a"}, began - hour, Job},
		"a note that nobody kept":    {Note{}, began, Unknown},
		"renamed while it lived":     {Note{BeganNs: began, AliveNs: began + 4*hour}, began - hour, Job},
		"written then, moved since":  {Note{BeganNs: began, AliveNs: began + hour, Ended: true}, began + 1, Unknown},
		"there before, and unlisted": {Note{BeganNs: began, AliveNs: began + 4*hour, Partial: true}, began - hour, User},
		"written then, and unlisted": {Note{BeganNs: began, AliveNs: began + 4*hour, Partial: true}, began + 1, Unknown},
		"just after its end":         {Note{BeganNs: began, AliveNs: began + hour, Ended: true}, began + hour + 1e9, User},
		"soon after its death":       {Note{BeganNs: began, AliveNs: began + hour}, began + hour + 60e9, Unknown},
		"long after its death":       {Note{BeganNs: began, AliveNs: began + hour}, began + 2*hour, Unknown},
		"an old file, brought since": {Note{BeganNs: began, AliveNs: began + hour, Ended: true}, began - hour, User},
		"an old file, after a death": {Note{BeganNs: began, AliveNs: began + hour}, began - hour, Unknown},
	} {
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(0, c.modified)))
		require.Equal(t, c.want, c.note.WriterOf(path, Turn{Launcher: "a"}), name)
	}
}

func changedAt(t *testing.T, path string) int64 {
	var stat unix.Stat_t
	require.NoError(t, unix.Lstat(path, &stat))
	return stat.Ctim.Nano()
}

func TestAChangeAfterADeathIsTheJobsOnlyUpToItsRequeue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	changed := time.Unix(0, changedAt(t, path))
	n := Note{Job: "7", BeganNs: 1, AliveNs: changed.UnixNano() - 2}
	require.Equal(t, Unknown, n.WriterOf(path, Turn{Job: "7"}))
	require.Equal(t, Job, n.WriterOf(path, Turn{Job: "7", Requeued: changed}))
	require.Equal(t, Unknown, n.WriterOf(path, Turn{Job: "7", Requeued: changed.Add(-1)}))
	require.Equal(t, Unknown, n.WriterOf(path, Turn{Job: "8", Requeued: changed}))
	n.Ended = true
	require.Equal(t, User, n.WriterOf(path, Turn{Job: "7", Requeued: changed}))
}

func TestASetIsTheJobsIfAnyOfItsFilesIs(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("1.early", nil, 0o600))
	n := Begin("store", Turn{Launcher: "a"}, map[string]int64{"0.input": 1, "0.\xff": 1, "0.gone": 1})
	n.BeganNs, n.AliveNs, n.Ended = 1, changedAt(t, "1.early"), true
	now := map[string]int64{"0.input": 1, "0.\xff": 1, "1.early": 2, "1.late": 2, "2.brought": 2}
	for path := range now {
		for later := path == "1.early"; !later; later = changedAt(t, path) > n.AliveNs {
			require.NoError(t, os.WriteFile(path, []byte("x"), 0o600))
		}
	}
	require.Equal(t, Changes{Written: []string{"1.early", "1.late"}, Brought: []string{"2.brought"}, Gone: []string{"0.gone"}},
		n.Compare(now, Turn{Launcher: "b"}, func(path string) string { return path[:1] }))
}

func TestALateEndLeavesTheNextNoteAlone(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, replaced := range []bool{false, true} {
		require.NoError(t, os.WriteFile("note", []byte(`{"store":"s"}`), 0o600))
		keeper, err := Keep("note")
		require.NoError(t, err)
		if replaced {
			require.NoError(t, os.WriteFile("next", []byte(`{"store":"s"}`), 0o600))
			require.NoError(t, os.Rename("next", "note"))
		}
		keeper.End(true)
		var n Note
		_, err = Read("note", &n)
		require.NoError(t, err)
		require.Equal(t, !replaced, n.Ended)
	}
}
