package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestARunIsVouchedForOnlyWhileItIsShownToBeCurrent(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.pass(10 * time.Second)
	ask := func() (answered bool) {
		run.Question++
		s.pass(10 * time.Second)
		return s.sent["a"].Orders.Runs[0].Vouched == run.Question
	}
	seconded := func() bool { return s.sent["a"].Orders.Runs[0].VouchedByStore == run.Question }
	require.True(t, ask() && seconded())
	s.storeDown = true
	require.True(t, ask(), "most nodes follow this leader")
	require.False(t, seconded(), "but another allocation may have replaced them")

	all := s.ups
	s.ups = s.ups[:1]
	s.c.Disconnect(2, s.now)
	s.c.Disconnect(3, s.now)
	require.False(t, ask(), "the others may have begun another epoch")

	s.ups, s.storeDown = all, false
	s.lead(s.c.cat)
	require.True(t, ask() && seconded(), "a new leader answers too")
	run.ActiveForMs = 60_000
	all[1].Report.Runs = []*pb.RunReport{{Id: "run2", Job: "job", Size: 1, Ranks: run.Ranks, Connected: 1, Active: true}}
	s.pass(time.Minute)
	require.False(t, ask(), "it was replaced")
}
