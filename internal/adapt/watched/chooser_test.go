package watched

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/retention"
)

// sessionWith returns a Session that has met the program's own sets of these steps, and the lines of its log.
func sessionWith(t *testing.T, steps ...int) (*Session, *[]string) {
	var said []string
	s, err := NewSession(context.Background(), Config{Patterns: Patterns{Restart: []string{"r.{step}"}}, Say: func(text string) { said = append(said, text) }})
	require.NoError(t, err)
	for _, step := range steps {
		s.ledger.meet(set{key: stepKey(step), label: fmt.Sprint(step), own: true}, true)
	}
	return s, &said
}

func TestAnUnsavedSetThatTheRuleNamesIsNotPruned(t *testing.T) {
	s, said := sessionWith(t, 80, 110, 140, 170)
	s.step = 50
	require.Empty(t, s.chooser.superseded(stepKey(170)), "the rule is not known")
	rule := retention.Stored("2,100steps:5")
	s.chooser.rule.Store(&rule)
	require.Equal(t, []string{"80", "140"}, s.chooser.superseded(stepKey(170)))
	s.chooser.sayPassedOver(set{key: stepKey(170), label: "170"})
	require.Equal(t, []string{"passed over 3 sets, from 80 to 140, for the later set 170"}, *said)
}

func TestASetThatThreeLaterOnesHavePassedCounts(t *testing.T) {
	s, said := sessionWith(t, 1, 2, 3, 4, 5, 6)
	s.chooser.noteOverdue()
	require.Len(t, *said, 3)
	require.Empty(t, s.ledger.hopeless())
	s.ledger.since = time.Now().Add(-2 * patience)
	require.Contains(t, s.ledger.hopeless(), "the set 3 is not saved")
}

func TestAnOutputIsLaterOnlyThanItsOwnRanksPartOfASet(t *testing.T) {
	t.Chdir(t.TempDir())
	m, err := Patterns{Restart: []string{"r.{step}.{rank}"}, Output: []string{"hist.{rank}.*={step} "}}.compile()
	require.NoError(t, err)
	d, err := hearDepartures(m, nil)
	require.NoError(t, err)
	defer d.close()
	for _, name := range []string{"r.1.0", "hist.0.b", "hist.1.b", "r.1.1", "hist.2.b"} {
		require.NoError(t, os.WriteFile(name, nil, 0o600))
	}
	require.Equal(t, []string{"hist.0.b"}, d.madeAfter(stepKey(1)))
}
