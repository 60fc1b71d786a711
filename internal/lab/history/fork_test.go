package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyABackupThatIsPutBackCallsForTheOperatorsChoice(t *testing.T) {
	asked := func(s *story) *story {
		return s.launch("s").both(Event{Op: Probe, Code: Unreachable, Error: "the store is older than the nodes"})
	}
	forked := func() *story { return three().harm(Backup, "").add(Event{Op: Recover}) }
	require.Empty(t, asked(forked()).broken(Defaults))
	require.Equal(t, []int{1}, forked().resume("s", "r", 1).broken(Defaults), "not asked")
	for name, s := range map[string]*story{
		"asked after a power cut": asked(three().harm(Kill, "a", "b", "c", "")),
		"asked again":             asked(forked().add(Event{Op: Rollback, From: 3, ID: 4, Step: 3})),
	} {
		require.Equal(t, []int{4}, s.broken(Defaults), name)
	}
}
