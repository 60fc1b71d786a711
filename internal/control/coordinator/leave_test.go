package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/coordinator/collect"
	"halyard.example/kedge/internal/control/coordinator/confirm"
	"halyard.example/kedge/internal/format/pb"
)

func TestLeaveCannotBeMadeUpOrBorrowed(t *testing.T) {
	require.Panics(t, func() { confirm.Reportable{}.State(false) })
	require.Panics(t, func() { confirm.Reportable{}.Outcome(&pb.Outcome{}) })
	require.Panics(t, func() { collect.Dispensable{}.Order(&pb.Down{Orders: &pb.Orders{}}) })

	s, k := drainedOnce(t)
	leave, ok := s.c.confirmer.Reportable(k.Record.Id)
	require.True(t, ok)
	require.Equal(t, "durable", leave.State(false))
	require.Panics(t, func() { leave.Outcome(&pb.Outcome{Id: k.Record.Id + 1}) })
}
