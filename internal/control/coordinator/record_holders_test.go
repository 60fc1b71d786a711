package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/roles"
)

func TestARecordNeedsOneDiskThatAnswers(t *testing.T) {
	for _, nodes := range []int{2, roles.MaxRecordHolders + 1} {
		s := newStory(t)
		var names []string
		for i := range nodes {
			names = append(names, fmt.Sprint("n", i))
		}
		s.claim("first", names...)
		s.pass(time.Second)
		for _, up := range s.ups {
			up.Unsynced = true
		}
		s.capture(s.launch("run1"))()
		s.pass(3 * time.Second)
		k := s.c.cat.Checkpoints[0]
		require.False(t, k.Saved(), "it would not outlive a power cut")

		// In the larger cluster, the only good disk is not on one of the record holders.
		good := s.c.fleet.Live()[nodes-1]
		require.Equal(t, nodes <= roles.MaxRecordHolders, s.c.roles.HoldsRecords(good))
		s.ups[good.Session()-1].Unsynced = false
		s.pass(3 * time.Second)
		require.True(t, k.Saved())
		require.False(t, k.ViaStore())
	}
}
