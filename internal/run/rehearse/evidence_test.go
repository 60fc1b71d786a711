package rehearse

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/adapt/watched"
)

// story is an exact restart from the second of four sets, which are ten seconds apart. The first leg ends at second 35, and the second begins at 100.
type story struct {
	*rehearsal
	t                 *testing.T
	unbroken, resumed *take
}

func second(n int64) time.Time { return time.Unix(n, 0) }

func newStory(t *testing.T) *story {
	s := &story{t: t, rehearsal: &rehearsal{Config: Config{Say: func(string) {}, Compare: []string{"history.*", "log"},
		Watch: watched.Patterns{Restart: []string{"restart.{step}"}}}}}
	for _, each := range []**take{&s.unbroken, &s.resumed} {
		*each = &take{dir: t.TempDir(), changed: map[string]time.Time{}, checkpoints: []checkpoint{
			{at: "step 40", taken: second(40), items: []item{{what: "x"}}, lengths: map[string]int64{"log": 4}}}}
	}
	s.rehearsal.unbroken, s.resumed.checkpoints[0].taken = s.unbroken, second(140)
	s.resumed.resume = resume{from: 20, label: "20", taken: second(20), notFirst: true, readSet: true, atKill: map[string]time.Time{}}
	for path, at := range map[string]int64{"history.15": 15, "history.20": 21, "history.25": 25, "restart.30": 30, "history.33": 33, "history.38": 38, "log": 34} {
		s.write(s.unbroken, path, "1234", at)
		s.write(s.resumed, path, "1234", 100+at)
		if at <= 35 {
			s.resumed.atKill[path] = second(at)
		}
	}
	s.notAgain("history.15")
	return s
}

func (s *story) write(t *take, path, text string, at int64) {
	require.NoError(s.t, os.WriteFile(filepath.Join(t.dir, path), []byte(text), 0o600))
	t.changed[path] = second(at)
}

// notAgain leaves files as the first leg wrote them.
func (s *story) notAgain(paths ...string) {
	for _, path := range paths {
		s.resumed.changed[path] = s.resumed.atKill[path]
	}
}

func (s *story) remove(t *take, paths ...string) {
	for _, path := range paths {
		require.NoError(s.t, os.Remove(filepath.Join(t.dir, path)))
		delete(t.changed, path)
	}
}

// nextSet has the unbroken run save the third set too.
func (s *story) nextSet() {
	s.unbroken.checkpoints = slices.Insert(s.unbroken.checkpoints, 0, checkpoint{at: "step 30", step: 30, taken: second(30)})
}

func (s *story) stop() { s.unbroken.stopped, s.resumed.stopped = true, true }

func (s *story) verdict() (Verdict, string) {
	var err error
	s.names, err = s.Watch.Names()
	require.NoError(s.t, err)
	for _, t := range []*take{s.unbroken, s.resumed} {
		t.written = slices.Sorted(maps.Keys(t.changed))
	}
	c, err := s.compare(s.unbroken, s.resumed)
	require.NoError(s.t, err)
	if len(c.differences) > 0 {
		return BadRestart, c.String()
	}
	var f *finding
	require.ErrorAs(s.t, s.approve(c, s.unbroken, s.resumed), &f)
	return f.verdict, f.text
}

func TestExactNeedsEachFact(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(*story)
		want   Verdict
		says   string
	}{
		{"all facts", func(*story) {}, Exact, "6 named files"},
		{"all facts, in runs that are stopped", (*story).stop, Exact, "6 named files"},
		{"no read, but an earlier step would show", func(s *story) { s.resumed.readSet = false }, Exact, ""},
		{"no read of the first set", func(s *story) { s.resumed.readSet, s.resumed.notFirst = false, false }, Unproven, "not seen to read"},
		{"no read of a set with no step", func(s *story) { s.resumed.readSet, s.Watch.Restart = false, []string{"state"} }, Unproven, "not seen to read"},
		{"an output that follows the --done file", func(s *story) { s.nextSet(); s.notAgain("history.20"); s.Watch.Done = "done.{step}" }, Unproven, "leave out --done"},
		{"an output of the restored set's own step", func(s *story) { s.nextSet(); s.notAgain("history.20") }, Exact, "no crash can lose: history.20"},
		{"the same, but within the next set", func(s *story) {
			s.nextSet()
			s.resumed.atKill["restart.30"], s.resumed.atKill["history.20"] = second(28), second(29)
			s.notAgain("history.20")
		}, Unproven, "did not write history.20,"},
		{"the same, but after the next set", func(s *story) {
			s.nextSet()
			s.write(s.unbroken, "history.20", "1234", 31)
			s.notAgain("history.20")
		}, Unproven, "did not write history.20,"},
		{"the same, of a job that calls Kedge", func(s *story) { s.nextSet(); s.notAgain("history.20"); s.Watch.Restart = nil }, Unproven, "did not write history.20,"},
		{"an output from before the next set", func(s *story) { s.nextSet(); s.notAgain("history.25"); s.Watch.Done = "done.{step}" }, Unproven, "did not write history.25,"},
		{"an output from after the next set", func(s *story) { s.nextSet(); s.notAgain("history.33") }, Unproven, "did not write history.33,"},
		{"a series that the resumed job does not continue", func(s *story) {
			s.nextSet()
			s.remove(s.unbroken, "history.25", "history.33", "history.38")
			s.remove(s.resumed, "history.25", "history.33", "history.38")
			s.notAgain("history.20")
		}, Unproven, "did not write history.20,"},
		{"an output that the save waits for", func(s *story) { s.nextSet(); s.notAgain("history.25") }, Exact, ""},
		{"the same, with a fixed name", func(s *story) {
			s.nextSet()
			s.notAgain("history.25")
			s.resumed.checkpoints[0].step, s.unbroken.checkpoints[1].step, s.Watch.Restart = 40, 40, []string{"state"}
		}, Unproven, "did not write history.25,"},
		{"the same, and named by itself", func(s *story) {
			s.nextSet()
			s.notAgain("history.25")
			s.Compare = []string{"history.25", "log"}
		}, Exact, ""},
		{"a resumed job that ends before the other is stopped", func(s *story) {
			s.unbroken.stopped, s.unbroken.checkpoints = true, append(s.unbroken.checkpoints, checkpoint{at: "step 50"})
		}, BadRestart, "is at step 40, not step 50"},
		{"a shorter mark", func(s *story) { s.stop(); s.resumed.checkpoints[0].lengths["log"] = 2 }, BadRestart, "has 2 bytes at step 40, not 4"},
		{"a file that was due", func(s *story) { s.stop(); s.remove(s.resumed, "history.38") }, BadRestart, "is missing"},
		{"a file that was not yet due", func(s *story) { s.stop(); s.write(s.unbroken, "history.45", "1", 45) }, Exact, ""},
		{"a named file that was never reached", func(s *story) {
			s.stop()
			s.Compare = append(s.Compare, "result")
			s.write(s.unbroken, "result", "1", 45)
		}, Unproven, `any of "result"`},
		{"an appended file that lags", func(s *story) { s.stop(); s.write(s.unbroken, "log", "123456", 45) }, Exact, "as far as both runs got: log"},
		{"a finished file that has its rows twice", func(s *story) { s.stop(); s.write(s.resumed, "history.25", "123434", 125) }, BadRestart, "repeats itself from byte 5"},
		{"one that has other rows too", func(s *story) { s.stop(); s.write(s.resumed, "history.25", "123456", 125) }, Unproven, "other lengths of history.25"},
		{"one that lacks its last rows", func(s *story) { s.stop(); s.write(s.resumed, "history.25", "12", 125) }, Unproven, "other lengths of history.25"},
		{"one that the resumed job got further with", func(s *story) { s.stop(); s.write(s.resumed, "history.25", "123434", 145) }, Exact, ""},
		{"one that has stopped growing", func(s *story) { s.stop(); s.write(s.unbroken, "log", "123456", 45); s.notAgain("log") }, Unproven, "did not write log,"},
		{"one that only the restore has changed", func(s *story) {
			s.stop()
			s.write(s.unbroken, "log", "123456", 45)
			s.resumed.cutTo = map[string]int64{"log": 4}
		}, Unproven, "did not write log,"},
		{"only an output from before the checkpoint", func(s *story) {
			s.Compare, s.unbroken.checkpoints[0].items = []string{"history.15"}, nil
		}, Unproven, "no later checkpoint"},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStory(t)
			c.change(s)
			verdict, text := s.verdict()
			require.Equal(t, c.want, verdict, text)
			require.Contains(t, text, c.says)
		})
	}
}
