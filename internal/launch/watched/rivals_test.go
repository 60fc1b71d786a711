package watched

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
)

// Each text is written after one of the sets 10, 20 and 30, and the program then exits with 0.
func TestACheckpointKeepsEachVersionThatMayNameItsSet(t *testing.T) {
	for name, c := range map[string]struct {
		texts []string
		want  map[string][]string // by label: the chosen version, and its rivals
	}{
		"only its own number": {[]string{"10", "20", "30"}, map[string][]string{"10": {"10"}, "20": {"20"}, "30": {"30"}}},
		"the next set's too":  {[]string{"10 20", "20 30", "30 40"}, map[string][]string{"10": {"10 20"}, "30": {"20 30", "30 40"}}},
		"the last two":        {[]string{"10 0", "20 10", "30 20"}, map[string][]string{"10": {"10 0", "20 10"}, "20": {"20 10", "30 20"}, "30": {"30 20"}}},
		"a second and last":   {[]string{"10 20", "20 30"}, map[string][]string{"10": {"10 20"}, "20": {"20 30"}}},
		"a constant":          {[]string{"v30 10", "v30 20", "v30 21"}, map[string][]string{"10": {"v30 10"}, "20": {"v30 20"}}},
	} {
		t.Run(name, func(t *testing.T) {
			s, got := setsOf(t, "r.{step}", "p"), map[string][]string{}
			for i, text := range c.texts {
				s.tell(write{Path: []string{"r.10", "r.20", "r.30"}[i], Listing: i})
				s.tell(write{Path: "p", Pointer: &slice{Text: text}})
			}
			versions := s.pointers[place{0, "p"}]
			for _, ready := range s.ready(true) {
				if chosen := s.versionFor(versions, ready); chosen != nil {
					got[ready.label] = []string{chosen.Text}
				}
				for _, text := range s.rivalsOf(versions, ready) {
					got[ready.label] = append(got[ready.label], string(text))
				}
			}
			require.Equal(t, c.want, got)
		})
	}
}

func TestEachMisledLaunchGetsTheNextRivalUntilNoneIsLeft(t *testing.T) {
	trials := new(Trials)
	fetched := []report{{Saved: &record{Label: "8", Model: remembered{Rivals: map[string][][]byte{"p": {[]byte("a"), []byte("b")}}}}}}
	for _, text := range []string{"", "a", "b"} {
		s := &Session{Config: Config{Trials: trials}}
		require.Equal(t, text, s.beginTrial(fetched)[place{0, "p"}])
		require.Equal(t, text == "b", errcode.CodeOf(s.misled("")) == errcode.Unsafe)
	}
	fetched[0].Saved.Label = "9"
	require.Empty(t, (&Session{Config: Config{Trials: trials}}).beginTrial(fetched))
}
