package slurm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReservationEndsItsJobsUnlessTheSiteLetsThemRunOn(t *testing.T) {
	const record = "ReservationName=campaign StartTime=1000 EndTime=2000 Duration=00:16:40\n   Nodes=n[0-1] NodeCnt=2 PartitionName=(null) Flags="
	require.EqualValues(t, 2000, endIn(record+"SPEC_NODES", ""))
	require.EqualValues(t, 2600, endIn(record, "10"))
	require.Zero(t, endIn(record, "UNLIMITED"))
	require.Zero(t, endIn(record+"FLEX,SPEC_NODES", ""))
}
