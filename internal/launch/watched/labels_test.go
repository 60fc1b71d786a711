package watched

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func setsOf(t *testing.T, patterns ...string) *sets {
	m, err := Patterns{Restart: patterns}.compile()
	require.NoError(t, err)
	return newSets(m, 1, &record{Step: -1})
}

func (s *sets) tell(w write) {
	n, _ := s.parse(w.Path)
	s.note(0, n, w)
}

// The files of each case come a second apart.
func TestTilesAreToldFromTimes(t *testing.T) {
	for story, tiles := range map[string]bool{
		"o.{time}.* o.2030-01-01.0000.nc o.2030-01-01.0001.nc":                 true,
		"o.{time}.* o.2030-01-01.0.nc o.2030-01-01.1.nc":                       true,
		"w_{time} w_2030-01-01_00:00:00_0000 w_2030-01-01_00:00:00_0001":       true,
		"o.{time}.* o.10.0.nc o.10.1.nc o.20.0.nc":                             true,
		"o.{time}.????.nc o.2030-01-01.0000.nc o.2030-01-01.0001.nc":           false,
		"o.{time}.* o.0.8.nc o.0.9.nc o.1.0.nc o.1.1.nc":                       false,
		"o.{time}.* o.0.0.nc o.0.5.nc o.1.0.nc":                                false,
		"o.{time}* o.2030-01-01 o.2030-01-02":                                  false,
		"o.{time}.* o.2030.01.01.nc o.2030.01.02.nc":                           false,
		"o.{time}.* o.2030-01-01_00.nc o.2030-01-01_01.nc":                     false,
		"o.{time}.* o.2030-01-01_00.00.00.nc o.2030-01-01_00.00.01.nc":         false,
		"o.{time}.* o.2030-001.nc o.2030-002.nc":                               false,
		"{time}.* 20300101.000000.o.nc 20300101.060000.o.nc 20300102.000000.o": false,
		"{time}/U 0.0001/U 0.0002/U 1e-05/U 2e-05/U":                           false,
	} {
		words := strings.Fields(story)
		s := setsOf(t, words[0])
		for i, path := range words[1:] {
			s.tell(write{Path: path, ModifiedNs: int64(i) * int64(time.Second), Listing: i})
		}
		require.Equal(t, tiles, s.unclear != "", story)
	}
}

// Each set's version of the pointer is heard of either before the set's file or after it.
func TestAPointerGoesWithTheSetThatItNames(t *testing.T) {
	for _, c := range []struct{ pattern, labels, text string }{
		{"r.{time}", "4 4.5 5 5.5 6 6.5", "r.%s"},
		{"r.{time}", "4 4.5 5 5.5 6 6.5", "%s"},
		{"r.{time}", "5 6.5 7.5 8", "mom5.%s"},
		{"r.{time}", "-2 -1 1 2", "t=%s"},
		{"r.{step}", "4 5 6 7", "r.%s follows step %s"},
	} {
		for _, first := range []bool{true, false} {
			s, texts, labels := setsOf(t, strings.Replace(c.pattern, "r.{time}", "{time}", strings.Count(c.labels, "-")), "p"), map[string]string{}, strings.Fields(c.labels)
			for i, label := range labels {
				texts[label] = strings.Replace(strings.Replace(c.text, "%s", label, 1), "%s", fmt.Sprint(3+i), 1)
				file := write{Path: strings.NewReplacer("{time}", label, "{step}", label).Replace(s.restart[0].text), Listing: i}
				writes := []write{file, {Path: "p", Pointer: &slice{Text: texts[label]}}}
				if first {
					writes[0], writes[1] = writes[1], writes[0]
				}
				for _, w := range writes {
					s.tell(w)
					for _, ready := range s.ready(false) {
						require.Equal(t, texts[ready.label], s.versionFor(s.pointers[place{0, "p"}], ready).Text, "%v, first: %v", c, first)
					}
				}
			}
			require.Len(t, s.ready(true), len(labels), "%v, first: %v", c, first)
		}
	}
}

func TestRenamedFilesArePairedOnlyIfThePausesAgree(t *testing.T) {
	for name, c := range map[string]struct {
		extra bool
		saved int
	}{"in step": {false, 4}, "one is renamed once more": {true, 0}} {
		t.Run(name, func(t *testing.T) {
			s, now, saved := setsOf(t, "ocean", "ice"), time.Unix(1, 0), 0
			rename := func(path string, pause time.Duration) {
				s.tell(write{Path: path, Renamed: true, heard: now})
				now = now.Add(pause)
				require.NoError(t, s.saveNewest(false, func(c *set) (objection, error) {
					against := s.unfit(c, false, now)
					if against.why == "" {
						saved++
					}
					return against, nil
				}))
			}
			if c.extra {
				rename("ice", time.Minute)
			}
			for range 4 {
				rename("ocean", time.Second)
				rename("ice", time.Minute)
			}
			require.Equal(t, c.saved, saved)
			require.Equal(t, c.extra, s.mispaired() != "")
		})
	}
}

func TestOnlyTheEndOfATurnIsLateNews(t *testing.T) {
	for name, c := range map[string]struct {
		write
		sets int
	}{
		"it was finished during the listing": {write{ModifiedNs: 150, Listing: 3}, 2},
		"it was finished in the same tick":   {write{ModifiedNs: 200, Listing: 3}, 2},
		"the clock has gone back far":        {write{ModifiedNs: 50, Listing: 3}, 3},
		"the clock has gone back a little":   {write{ModifiedNs: 150, Listing: 9}, 3},
	} {
		s := setsOf(t, "r.{slot}")
		s.tell(write{Path: "r.A", ModifiedNs: 100, Listing: 1})
		s.tell(write{Path: "r.B", ModifiedNs: 200, Listing: 2})
		c.Path = "r.A"
		s.tell(c.write)
		require.Len(t, s.open, c.sets, name)
	}
}

// Each text is written after its set, and "-" is one that no listing finds. A set with no version is not saved.
func TestASetWhosePointerWasMissedGetsNoOther(t *testing.T) {
	for name, c := range map[string]struct{ pattern, labels, texts string }{
		"a slot's last turn":        {"r.{slot}", "A B A B", "r.A,1 r.B,2 - r.B,4"},
		"the other slot's turn":     {"r.{slot}", "A B A B", "9,r.A - 11,r.A 12,r.B"},
		"a letter in every version": {"r.{slot}", "A B A B", "cAse,A cAse,B - cAse,B"},
		"both slots":                {"r.{slot}", "A B A B", "r.A,1 r.B,r.A,2 r.A,r.B,3 r.B,r.A,4"},
		"the set after":             {"r.{step}", "1 2 3 4", "r.1 - r.3,r.2 r.4,r.3"},
	} {
		t.Run(name, func(t *testing.T) {
			s, got := setsOf(t, c.pattern, "p"), []string{}
			named := func(c *set) string {
				if v := s.versionFor(s.pointers[place{0, "p"}], c); v != nil {
					return v.Text
				}
				return "-"
			}
			for i, label := range strings.Fields(c.labels) {
				s.tell(write{Path: "r." + label, Listing: 2 * i, ModifiedNs: int64(2 * i)})
				if text := strings.Fields(c.texts)[i]; text != "-" {
					s.tell(write{Path: "p", Pointer: &slice{Text: text, ModifiedNs: int64(2*i + 1)}})
				}
				if i > 0 {
					got = append(got, named(s.open[i-1]))
				}
			}
			require.Equal(t, strings.Fields(c.texts), append(got, named(s.newest())))
		})
	}
}
