package history

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASickDomainIsReplacedWholeAndASlowNetworkIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		sick   string
		spares int
		runs   []string // their nodes, each named for its domain; the fault follows the first
		broken bool
	}{
		"in one relaunch":          {"a", 2, []string{"a1 a2 b1", "s1 s2 b1"}, false},
		"in two":                   {"a", 2, []string{"a1 a2 b1", "s1 a2 b1", "s1 s2 b1"}, false},
		"in three":                 {"a", 2, []string{"a1 a2 b1", "s1 a2 b1", "s1 a1 b1", "s1 s2 b1"}, true},
		"in part":                  {"a", 2, []string{"a1 a2 b1", "s1 a2 b1"}, true},
		"not, with too few spares": {"a", 1, []string{"a1 a2 b1"}, false},
		"either of two":            {"a b", 2, []string{"a1 a2 b1", "a1 a2 s1"}, false},
		"a slow network":           {"", 2, []string{"a1 a2 b1"}, false},
		"that cost a relaunch":     {"", 2, []string{"a1 a2 b1", "a1 a2 s1"}, true},
	} {
		var events []Event
		for i, nodes := range c.runs {
			for rank, node := range strings.Fields(nodes) {
				events = append(events, Event{Op: Open, Call: Time(1 + 2*i), Run: fmt.Sprint("r", i), Rank: rank, Size: 3, Node: node, Domain: node[:1]})
			}
			if i == 0 {
				events = append(events, Event{Op: Grey, Call: 2, Return: 100, Note: c.sick, Size: c.spares})
			}
		}
		violations := Check(events, Defaults).Violations
		require.Equal(t, c.broken, len(violations) > 0, "%s: %v", name, violations)
	}
}
