package firststart

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// tick returns a time of the file system's clock that is after every change so far, and before every later one.
func tick(t *testing.T) int64 {
	path := filepath.Join(t.TempDir(), "clock")
	var times []int64
	for len(times) < 3 {
		require.NoError(t, os.WriteFile(path, []byte("x"), 0o600))
		if now := changedAt(t, path); len(times) == 0 || now > times[len(times)-1] {
			times = append(times, now)
		}
	}
	return times[1]
}

func TestFilesThatMayHaveComeWithTheirDirectory(t *testing.T) {
	const set = "job/part/100"
	write := func(dir string) func() error {
		return func() error {
			if err := os.MkdirAll(dir, 0o700); err != nil {
				return err
			}
			return os.WriteFile(dir+"/u", nil, 0o600)
		}
	}
	idle, spinUp := func() error { return nil }, write("part/100")
	move := func() error { return os.Rename("part", "job/part") }
	for name, c := range map[string]struct {
		before, during, after func() error
		want                  Changes
	}{
		"older, and moved in since":     {spinUp, idle, move, Changes{Brought: []string{set}}},
		"written meanwhile, moved in":   {idle, spinUp, move, Changes{Unknown: []string{set}}},
		"moved in by the job":           {spinUp, move, idle, Changes{Written: []string{set}}},
		"the job's, with a file beside": {idle, write(set), write("job"), Changes{Written: []string{set}}},
		"the job's, and added to since": {idle, write(set), write(set + "/more"), Changes{Unknown: []string{set}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			require.NoError(t, os.Mkdir("job", 0o700))
			require.NoError(t, os.WriteFile("job/note", []byte(`{"ended":true}`), 0o600))
			var n Note
			_, err := Read("job/note", &n)
			require.NoError(t, err)
			require.NoError(t, c.before())
			n.BeganNs = tick(t)
			require.NoError(t, c.during())
			n.AliveNs = tick(t)
			require.NoError(t, c.after())
			require.Equal(t, c.want, n.Compare(map[string]int64{set: 0, set + "/u": 1}, Turn{Launcher: "b"}, func(string) string { return "" }))
		})
	}
}
