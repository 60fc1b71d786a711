package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALaunchThatReusesARunIDIsNotToldOfTheEarlierOnesSave(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	s.capture(s.launch("run"))()
	s.pass(5 * time.Second)
	require.NotZero(t, s.sent["a"].Orders.Runs[0].Outcomes[0].Id)

	s.ups[0].Report.Runs = nil
	s.capture(s.launch("run"))
	orders := s.sent["a"].Orders.Runs[0]
	require.Contains(t, orders.Refused, "earlier launch")
	require.Empty(t, orders.Outcomes)
}
