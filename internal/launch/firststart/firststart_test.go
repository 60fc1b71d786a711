package firststart

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		"renamed while it lived":     {Note{BeganNs: began, aliveNs: began + 4*hour}, began - hour, Job},
		"written then, chmod since":  {Note{BeganNs: began, aliveNs: began + hour, Ended: true}, began + 1, Job},
		"just after its end":         {Note{BeganNs: began, aliveNs: began + hour, Ended: true}, began + hour + 1e9, User},
		"just after its death":       {Note{BeganNs: began, aliveNs: began + hour}, began + hour + 1e9, Job},
		"long after its death":       {Note{BeganNs: began, aliveNs: began + hour}, began + 2*hour, User},
		"an old file, brought since": {Note{BeganNs: began, aliveNs: began + hour}, began - hour, User},
	} {
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(0, c.modified)))
		require.Equal(t, c.want, c.note.WriterOf(path, "a"), name)
	}
}

func TestASetIsTheJobsIfAnyOfItsFilesIs(t *testing.T) {
	t.Chdir(t.TempDir())
	began := time.Now().Add(-time.Hour)
	n := Begin("store", "a", map[string]int64{"0.input": 1, "0.\xff": 1, "0.gone": 1})
	n.BeganNs, n.aliveNs, n.Ended = began.UnixNano(), began.Add(time.Minute).UnixNano(), true
	now := map[string]int64{"0.input": 1, "0.\xff": 1, "1.early": 2, "1.late": 2, "2.brought": 2}
	for path := range now {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	require.NoError(t, os.Chtimes("1.early", time.Time{}, began.Add(time.Second)))
	require.Equal(t, Changes{Written: []string{"1.early", "1.late"}, Brought: []string{"2.brought"}, Gone: []string{"0.gone"}},
		n.Compare(now, "b", func(path string) string { return path[:1] }))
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
