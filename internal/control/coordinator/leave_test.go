package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/witness"
	"halyard.example/kedge/internal/format/pb"
)

func TestLeaveCannotBeMadeUpOrBorrowed(t *testing.T) {
	require.Panics(t, func() { witness.Reportable{}.State(false) })
	require.Panics(t, func() { witness.Reportable{}.Outcome(&pb.Outcome{}) })
	require.Panics(t, func() { collect.Dispensable{}.Order(&pb.Down{Orders: &pb.Orders{}}) })

	s, k := drainedOnce(t)
	leave, ok := s.c.witness.Reportable(k.Record.Id)
	require.True(t, ok)
	require.Equal(t, "durable", leave.State(false))
	require.Panics(t, func() { leave.Outcome(&pb.Outcome{Id: k.Record.Id + 1}) })
}
