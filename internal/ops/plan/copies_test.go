package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRowsRideOutTheOutagesThatAThirdCopyDoesNotAlways(t *testing.T) {
	c := Defaults(128)
	c.Outage, c.MachineOutage, c.RackFailure, c.NodeFailure, c.OutageRacks, c.Work = 48*time.Hour, 0, 0, 0, 32, 20*24*time.Hour
	r, err := Make(t.Context(), c)
	require.NoError(t, err)
	racks, rows, three := r.Spreadings[0], r.Spreadings[1], r.Spreadings[2]
	require.Equal(t, Spreading{2, 0, r.Lost.Total, r.Fallbacks}, racks)
	require.Equal(t, 32, rows.RowRacks)
	require.Zero(t, rows.Fallbacks)
	require.Less(t, rows.Lost, racks.Lost)
	require.Equal(t, 3, three.Copies)
	require.Positive(t, three.Fallbacks)
}
