package watched

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// In each story, "1:r.10.a=5x2" has node 1 close that file twice and leave it at 5 bytes,
// "exit" is a successful one, and "?10,20" expects just those steps to count as complete.
// The sets are declared regular, except "by default".
func TestWhichSetsAreComplete(t *testing.T) {
	for name, story := range map[string]string{
		"a first set needs proof":         `r.{step}.* | 0:r.1.a=5 ? 0:r.1.b=5 ? 0:r.2.a=5 ? 0:r.2.b=1 ?1 0:r.2.b=5x0 ?1,2`,
		"a file that is reopened":         `r.{step} | 0:r.1=9x3 0:r.2=9x2 ?1 0:r.2=9 ?1,2`,
		"one file that two nodes write":   `r.{step} | 0:r.1=9 1:r.1=9 1:r.2=9 ? 0:r.2=9x0 ?1 0:r.2=9 ?1,2`,
		"a rank that is sets behind":      `r.{step}.{rank} | 0:r.1.0=1 0:r.2.0=1 0:r.3.0=1 ? 1:r.1.1=1 ?1 1:r.2.1=1 ?1,2`,
		"a part that is never written":    `a.{step} b.{step} | 0:a.1=1 0:a.2=1 0:a.3=1 exit ?`,
		"a part that is left out once":    `r.{step}.* | 0:r.1.a=1 0:r.1.b=1 0:r.2.a=1 0:r.3.a=1 0:r.3.b=1 ?1 0:r.4.a=1 0:r.4.b=1 ?1,3`,
		"sizes that vary":                 `r.{step} | 0:r.1=5 0:r.2=6 ?1 0:r.3=7 ?1,2,3`,
		"sizes that vary, and reopening":  `r.{step} | 0:r.1=5x2 0:r.2=6x2 0:r.3=7x2 ?1,2 exit ?1,2,3`,
		"an exit that hides a short file": `r.{step} | 0:r.1=5 0:r.2=3 exit ?1`,
		"by default, a set that grows":    `r.{step}.* | 0:r.1.a=1 0:r.2.a=1 ?1 0:r.2.b=1 ?1 0:r.3.a=1 ?1 0:r.3.b=1 ?1,2`,
		"by default, a second go":         `r.{step} | 0:r.1=5 0:r.2=6 0:r.3=7 ?1,2 0:r.3=9 ?1,2 exit ?1,2,3`,
		"by default, a late small piece":  `r.{step} | 0:r.1=9x2 0:r.2=9x2 ?1 0:r.2=9 ?1 0:r.3=9 ?1,2`,
		"slots":                           `r.{slot} | 0:r.A=5x2 0:r.B=5x2 ?1,2 0:r.A=5 ?1,2 exit ?1,2`,
	} {
		t.Run(name, func(t *testing.T) {
			patterns, events, _ := strings.Cut(story, "|")
			m, err := Patterns{Restart: strings.Fields(patterns)}.compile()
			require.NoError(t, err)
			s := newSets(m, 2, !strings.HasPrefix(name, "by default"), -1)
			for i, event := range strings.Fields(events) {
				if want, ok := strings.CutPrefix(event, "?"); ok {
					var complete []string
					for _, c := range s.ready() {
						if c.lacks == "" {
							complete = append([]string{fmt.Sprint(c.step)}, complete...)
						}
					}
					require.Equal(t, want, strings.Join(complete, ","), "at word %d", i)
				} else if event == "exit" {
					s.prove()
					s.finish()
				} else {
					node, w := 0, write{Closes: 1}
					_, _ = fmt.Sscanf(strings.NewReplacer(":", " ", "=", " ").Replace(event), "%d %s %dx%d", &node, &w.Path, &w.Bytes, &w.Closes)
					s.note(node, w)
				}
			}
		})
	}
}

func TestSlicesCoverSharedFilesOnceAndEvenly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		nodes, c, total := 1+random.IntN(9), &set{files: map[place]*written{}}, int64(0)
		sizes := map[string]int64{}
		for i := range 1 + random.IntN(20) {
			path, bytes := fmt.Sprint("f", i), random.Int64N(1<<random.IntN(24))
			sizes[path], total = bytes, total+bytes
			c.files[place{0, path}], c.files[place{nodes - 1, path}] = &written{path: path, bytes: bytes}, &written{path: path, bytes: bytes}
		}
		covered := map[string]int64{}
		for _, share := range c.divide(nodes, func(string) bool { return true }) {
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

func TestBadPatternsAreRefused(t *testing.T) {
	for advice, p := range map[string]Patterns{
		"needs one {step}":      {Restart: []string{"restart.*"}},
		"{step} in all":         {Restart: []string{"a.{step}", "b.{slot}"}},
		"a fixed directory":     {Restart: []string{"chk{step}/data"}},
		"unknown field":         {Restart: []string{"r.{step}.{data,meta}"}},
		"goes with --watch":     {Output: []string{"log"}},
		"no {step} or {slot}; ": {Restart: []string{"r.{step}"}, Output: []string{"log.{step}"}},
	} {
		require.ErrorContains(t, p.Check(), advice)
	}
}
