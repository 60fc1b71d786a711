package run

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/mpi"
	"halyard.example/kedge/internal/run/script"
)

func TestALargeJobIsRefusedOnlyIfItsRanksCouldLoseFilesOnTheirNodes(t *testing.T) {
	for _, c := range []struct {
		dealing           mpi.Dealing
		spares            int
		restarts, outputs bool // are on the nodes
		want              error
	}{
		{mpi.ByList, 1, true, true, nil},
		{mpi.EvenBlocks, 1, true, false, nil},
		{mpi.EvenBlocks, 0, true, true, nil},
		{mpi.EvenBlocks, 1, true, true, errOutputsWouldStay},
		{mpi.UnevenBlocks, 1, false, false, nil},
		{mpi.UnevenBlocks, 0, true, false, errRanksWouldStray},
	} {
		s := &site{Config: &Config{Spares: c.spares}, launcher: mpi.Srun, scratch: t.TempDir()}
		s.localOutputs.Store(c.outputs)
		require.NoError(t, script.NoteDealing(s.scratch, c.dealing))
		require.Equal(t, c.want, s.admitSet(c.restarts), "%+v", c)
	}
}
