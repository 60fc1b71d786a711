package watched

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each story has an OpenFOAM case's input and then its time directories. Those with a star are the solver's, and only they may be saved.
func TestOnlyTheSolversDirectoriesAreSaved(t *testing.T) {
	for name, story := range map[string]string{
		"the input's fields without the flux": "U,p U,p U,p *U,p,phi U,p U,p *U,p,phi U,p U,p *U,p,phi",
		"with a derived field too":            "U,p U,p,Q U,p,Q U,p,Q *U,p,phi,Q U,p,Q U,p,Q U,p,Q *U,p,phi,Q",
		"an input that a solver wrote":        "U,p,phi,uniform/time U,p U,p *U,p,phi U,p *U,p,phi",
		"an input with a flux":                "U,p,phi p *U,p,phi U,p *U,p,phi",
		"a compressed input":                  "U.gz,p.gz p *U,p,phi p *U,p,phi",
		"a compressed output":                 "U,p U.gz,p.gz *U.gz,p.gz,phi.gz U.gz,p.gz *U.gz,p.gz,phi.gz",
		"a field comes last":                  "U,p p *U,p,phi p *U,p,phi p",
		"a solver that writes no flux":        "U,p,T *U,p,T,rho *U,p,T,rho",
		"a solver that leaves its mark":       "U,p U,p *U,p,uniform/functionObjects/functionObjectProperties",
		"a solver with no velocity":           "T *T,gradTx *T,gradTx",
	} {
		t.Run(name, func(t *testing.T) {
			s, dirs, bytes := setsOf(t, "{time}"), strings.Fields(story), map[string]int64{}
			paths := func(i int, fields string) (all []string) {
				for field := range strings.SplitSeq(strings.TrimPrefix(fields, "*"), ",") {
					all = append(all, fmt.Sprint(i, "/", field))
				}
				return all
			}
			s.seal = "uniform/time"
			s.startFrom(paths(0, dirs[0]))
			var want, saved []string
			look := func(finished bool) {
				saveNewest(s, bytes, finished, func(c *set, _ verdict) { saved = append(saved, c.label) })
			}
			for i, fields := range dirs[1:] {
				for _, path := range paths(i+1, fields+",uniform/time") {
					bytes[path] = 1000
					s.tell(write{Path: path, ModifiedNs: int64(i), Listing: i})
				}
				if look(false); fields[0] == '*' {
					want = append(want, fmt.Sprint(i+1))
				}
			}
			look(true)
			require.Subset(t, want, saved)
			require.Contains(t, saved, want[0])
			require.Contains(t, saved, want[len(want)-1])
			require.Nil(t, s.unsaved())
		})
	}
}

func TestFieldsAreNoSetHoweverLateTheSolversFirstComes(t *testing.T) {
	for text, saved := range map[string]int64{
		"functions { f { type writeObjects; } }":   -1,
		`functions { #include "../../functions" }`: -1,
		"functions { f { type vorticity; } }":      1,
	} {
		s, system := setsOf(t, "{time}"), t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(system, "controlDict"), []byte(text), 0o600))
		s.seal, s.settings, s.launched = "uniform/time", system, time.Now().Add(-2*firstSetWait)
		s.startFrom([]string{"0/U", "0/p"})
		for i, path := range strings.Fields("1/U 1/p 1/uniform/time 2/U 2/p 2/uniform/time") {
			s.tell(write{Path: path, ModifiedNs: int64(i), Listing: i})
		}
		saveNewest(s, nil, false)
		require.Equal(t, saved, s.saved, text)
	}
}
