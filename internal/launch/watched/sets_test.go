package watched

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// In each story, "1:r.10.a=5" has node 1 leave that file at 5 bytes, "0:>r=5" rename it into place, and "0:p@text"
// write a pointer. "+" is found in the same listing as the last.
// "exit" is a successful one, and "?10" expects that step to be the newest that may be saved.
func TestWhichSetsAreSaved(t *testing.T) {
	for name, story := range map[string]string{
		"a set needs proof":                 `r.{step}.* | 0:r.1.a=5 ? 0:r.1.b=5 ? 0:r.2.a=5 ? 0:r.2.b=1 ?1`,
		"a rank that is sets behind":        `r.{step}.{rank} | 0:r.1.0=1 0:r.2.0=1 0:r.3.0=1 ? 1:r.1.1=1 ? 1:r.2.1=1 ?1 1:r.3.1=1 ?2`,
		"a part that is never written":      `a.{step} b.{step} | 0:a.1=1 0:a.2=1 0:a.3=1 exit ?`,
		"a part that is left out once":      `r.{step}.* | 0:r.1.a=1 0:r.1.b=1 0:r.2.a=1 0:r.3.a=1 0:r.3.b=1 ?1 ?1 0:r.4.a=1 0:r.4.b=1 ?3`,
		"a first set that is given up":      `r.{step}.* | 0:r.1.a=1 0:r.2.a=1 0:r.2.b=1 ? exit ?2`,
		"a file that is given up twice":     `r.{step} | 0:r.1=9 0:r.2=9 ?1 0:r.3=4 ?2 0:r.4=9 ?2 0:r.5=4 ?4 0:r.6=4 ?4 0:r.7=9 ?4`,
		"files that shrink for good":        `r.{step} | 0:r.1=9 0:r.2=9 ?1 0:r.3=4 ?2 0:r.4=4 ?2 0:r.5=4 ?2 0:r.6=4 ?5`,
		"sizes that vary":                   `r.{step} | 0:r.1=9 0:r.2=7 ?1 0:r.3=5 ?1 0:r.4=3 ?3 0:r.5=2 ?4`,
		"a header that is a byte shorter":   `r.{step} | 0:r.1=9001 0:r.2=9001 ?1 0:r.3=9000 ?2 exit ?3`,
		"a smaller last set":                `r.{step} | 0:r.1=5 0:r.2=3 ?1 exit ?2`,
		"an exit that hides a short file":   `r.{step} | 0:r.1=5 0:r.2=5 ?1 0:r.3=3 ?2 exit ?2`,
		"slots":                             `r.{slot} | 0:r.A=5 0:r.A=5 ? 0:r.B=5 ?1 0:r.A=5 ?2 0:r.A=5 0:r.B=5 ?3 exit ?4`,
		"a slot that is written over":       `r.{slot}.* | 0:r.A.x=5 0:r.A.y=5 0:r.B.x=5 0:r.A.x=5 ? 0:r.B.y=5 0:r.A.y=5 ?2`,
		"a node that reports late":          `r.{slot}.{rank} | 0:r.A.0=1 0:r.B.0=1 0:r.A.0=1 0:r.B.0=1 ? 1:r.A.1=1 1:r.B.1=1 1:r.A.1=1 1:r.B.1=1 ?3`,
		"turns that one node misses":        `r.{slot}.{rank} | 0:r.A.0=1 1:r.A.1=1 0:r.B.0=1 0:r.A.0=1 0:r.B.0=1 1:r.B.1=1 0:r.A.0=1 1:+r.A.1=1 0:r.B.0=1 1:r.B.1=1 ?5`,
		"times are counted in order":        `{time}/U | 0:10/U=1 0:+1e-05/U=1 0:+-2/U=1 0:+9.5/U=1 ?3`,
		"two names that are renamed":        `a b | 0:>a=1 ? 0:>b=1 ?1 0:>b=1 ?1 0:>a=1 ?2`,
		"a stump among growing files":       `r.{step} | 0:r.1=9000 0:r.2=9100 ?1 0:r.3=9200 ?2 0:r.4=7000 ?3 0:r.5=9400 ?3 0:r.6=1 ?5`,
		"a stump that is looked at twice":   `r.{step}.* | 0:r.1.a=1 0:r.1.b=1 0:r.1.c=1 0:r.2.a=1 0:r.3.a=1 0:r.4.a=1 ?1 0:r.2.b=1 ?1 0:r.4.b=1 0:r.5.a=1 ?1`,
		"a stump that comes with the first": `r.{step} | 0:r.1=9000 0:r.2=9 0:r.3=9000 ?1`,
		"a label that goes down":            `r.{step} | 0:r.9=1 0:r.8=1 ? 0:r.7=1 ?`,
		"files that have the step too":      `d{step} | 0:d1/a01.1=9 0:d1/a01.2=9 0:d2/a02.1=9 ? 0:d2/a02.2=9 ?1 0:d3/a03.1=9 0:d3/a03.2=9 ?2 exit ?3`,
		"a stump of such a file":            `d{step} | 0:d1/a1=9 0:d2/a2=9 ?1 0:d3/a3=4 ?2 0:d4/a4=9 ?2 0:d5/a5=9 ?4`,
		"a rank's number is no step":        `d{step} | 0:d1/r2=9 0:d1/r3=9 0:d2/r2=9 0:d2/r3=9 ?1 0:d3/r3=9 ?1 0:d4/r2=9 0:d4/r3=9 ?2`,
		"a pointer that falls behind":       `r.{step} p | 0:r.4=1 0:p@mom5.4 0:r.5=1 ?4 0:r.6=1 0:p@mom5.6 ?4 0:r.7=1 ?6`,
	} {
		t.Run(name, func(t *testing.T) {
			patterns, events, _ := strings.Cut(story, "|")
			m, err := Patterns{Restart: strings.Fields(patterns)}.compile()
			require.NoError(t, err)
			s, bytes, finished := newSets(m, 2, &record{Step: -1}), map[string]int64{}, false
			listings := map[byte]int{}
			for i, event := range strings.Fields(events) {
				if want, ok := strings.CutPrefix(event, "?"); ok {
					saveNewest(s, bytes, finished)
					require.Equal(t, cmp.Or(want, "-1"), fmt.Sprint(s.saved), "at word %d", i)
				} else if finished = event == "exit"; !finished {
					file, size, _ := strings.Cut(strings.TrimLeft(event[2:], ">+"), "=")
					path, text, isPointer := strings.Cut(file, "@")
					w := write{Path: path, Renamed: event[2] == '>', ModifiedNs: int64(i), Listing: i}
					if event[2] == '+' {
						w.Listing = listings[event[0]]
					}
					listings[event[0]] = w.Listing
					bytes[path], _ = strconv.ParseInt(size, 10, 64)
					if isPointer {
						w.Pointer = &slice{Text: text}
					}
					n, _ := m.parse(path)
					s.note(int(event[0]-'0'), n, w)
				}
			}
		})
	}
}

// saveNewest does as the Session would, with no watchers.
func saveNewest(s *sets, bytes map[string]int64, finished bool, saved ...func(*set, verdict)) {
	_ = s.saveNewest(finished, func(c *set) (objection, error) {
		if against := s.unfit(c, finished, time.Now()); against.why != "" {
			return against, nil
		} else if s.overwritten(c) {
			return objection{why: "overwritten"}, nil
		}
		sizes := map[place]int64{}
		for at, f := range c.files {
			sizes[at] = bytes[f.path]
		}
		v := s.judge(c, sizes, "run-1")
		if v.against == "" {
			s.model = v.model
			for _, tell := range saved {
				tell(c, v)
			}
		}
		return objection{why: v.against}, nil
	})
}

func TestSlicesCoverSharedFilesOnceAndEvenly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		nodes, total := 1+random.IntN(9), int64(0)
		files, sizes := make([][]slice, nodes), map[string]int64{}
		for i := range 1 + random.IntN(20) {
			path, bytes := fmt.Sprint("f", i), random.Int64N(1<<random.IntN(24))
			sizes[path], total, files[0] = bytes, total+bytes, append(files[0], slice{Path: path, Length: bytes, Bytes: bytes})
		}
		covered := map[string]int64{}
		for _, share := range divide(files, func(string) bool { return true }) {
			held := int64(0)
			for _, piece := range share {
				require.Equal(t, covered[piece.Path], piece.Offset)
				require.Zero(t, piece.Offset%sliceUnit)
				covered[piece.Path], held = piece.Offset+piece.Length, held+piece.Length
			}
			require.LessOrEqual(t, held, total/int64(nodes)+2*sliceUnit)
		}
		require.Equal(t, sizes, covered)
	}
}

func TestAWriteInPlaceIsSeenAfterARename(t *testing.T) {
	m, err := Patterns{Restart: []string{"state"}}.compile()
	require.NoError(t, err)
	s := newSets(m, 1, &record{Step: -1})
	n, _ := m.parse("state")
	s.note(0, n, write{Path: "state"})
	s.note(0, n, write{Path: "state", Renamed: true})
	require.Empty(t, s.inPlace())
	s.note(0, n, write{Path: "state"})
	require.Equal(t, "state", s.inPlace())
}

func TestAFileThatDiffersFromWhatWasExaminedIsNotCopied(t *testing.T) {
	path, w := filepath.Join(t.TempDir(), "r.1"), new(watcher)
	require.NoError(t, os.WriteFile(path, []byte("half"), 0o600))
	examined, err := w.examine(path)
	require.NoError(t, err)
	require.NoError(t, w.copyUnchanged(io.Discard, examined))
	require.NoError(t, os.WriteFile(path, []byte("half and the rest"), 0o600))
	require.ErrorIs(t, w.copyUnchanged(io.Discard, examined), errChanged)
}

func TestTheFirstVersionsLengthsAreRead(t *testing.T) {
	var r record
	require.NoError(t, json.Unmarshal([]byte(`{"version": 1, "lengths": {"log": 12}}`), &r))
	require.Equal(t, map[string]mark{"log": {Bytes: 12}}, r.Marks)
}

func TestAJobThatCanSaveNothingIsEndedOncePatienceRunsOut(t *testing.T) {
	m, err := Patterns{Restart: []string{"a.{step}", "b.{step}"}}.compile()
	require.NoError(t, err)
	s := &Session{Config: Config{Say: func(string) {}}, matcher: m, sets: newSets(m, 1, &record{Step: -1})}
	for step := range hopeless + 2 {
		require.NoError(t, s.hear(arrival{report: report{Writes: []write{{Path: fmt.Sprint("a.", step)}}}}))
	}
	require.NoError(t, s.checkHope())
	s.hopeful = s.hopeful.Add(-patience)
	require.ErrorContains(t, s.checkHope(), "it has no b.{step}")
}

func TestBadPatternsAreRefused(t *testing.T) {
	for advice, p := range map[string]Patterns{
		"needs {step}":           {Restart: []string{"restart.*"}},
		"both {step} and {slot}": {Restart: []string{"a.{step}", "b.{slot}"}},
		"a fixed directory":      {Restart: []string{"r.{step}"}, Output: []string{"*/log"}},
		"unknown field":          {Restart: []string{"r.{step}.{data,meta}"}},
		"goes with --watch":      {Output: []string{"log"}},
		"takes no {step}":        {Restart: []string{"r.{step}"}, Output: []string{"log.{step}"}},
	} {
		require.ErrorContains(t, p.Check(), advice)
	}
}
