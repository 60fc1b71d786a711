package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

func TestNoticesOfAnEpochThatTheLogNeverHadAreNotBelievedOrKept(t *testing.T) {
	s, _ := fallenBack(t, false)
	s.restart()
	s.pass(5 * time.Second)
	id := s.c.cat.Checkpoints[0].Record.Id
	s.ups[0].Notices = &pb.Notices{
		Gaps:  []*pb.Gap{{After: id - 1, Before: id + 1}},
		Pins:  []*pb.PinnedCall{{Id: id, RunId: "other", Seq: 1}},
		Epoch: &pb.Epoch{Number: s.c.cat.Epoch(), Nonce: s.c.cat.Next.Nonce + 1},
	}
	s.c.sender.StartAfresh(s.c.fleet.Named("a"))
	s.pass(5 * time.Second)
	require.False(t, s.c.cat.Find(id).PassedOver)
	require.False(t, s.c.cat.Pinned(id))
	require.Zero(t, s.ups[0].Notices.Len())
}

func TestNodesKeepNoticesUnderTheirEpoch(t *testing.T) {
	t.Run("a pin", func(t *testing.T) {
		s, run := fallenBack(t, false)
		s.saveOne(run, func(a *pb.AttemptReport) { a.Pin = true })
		s.pass(5 * time.Second)
		require.NotEmpty(t, s.ups[0].Notices.Upgraded().GetPins())
		require.Equal(t, s.c.cat.Stored.Nonce, s.ups[0].Notices.Upgraded().GetEpoch().GetNonce())
	})
	// The nodes keep only a gap that passes over nothing that could come back: here the rest of the epoch before.
	t.Run("a gap", func(t *testing.T) {
		s := newStory(t)
		s.claim("first", "a", "b", "c")
		s.save(s.launch("run1"), 0, 1)
		s.restart()
		run, _ := s.resume("run2")
		s.storeDown = true
		s.save(run, 0, 1)
		s.pass(5 * time.Second)
		require.NotEmpty(t, s.ups[0].Notices.Upgraded().GetGaps())
		require.Equal(t, s.c.cat.Stored.Nonce, s.ups[0].Notices.Upgraded().GetEpoch().GetNonce())
	})
}

func TestAGapThatOneNodeStillKeepsOutlivesTheCluster(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	s.save(s.launch("run1"), 0, 1)
	passed := s.c.cat.LastId + 1
	s.restart()
	run, _ := s.resume("run2")
	s.storeDown = true
	bundle := s.save(run, 0, 1)
	s.pass(5 * time.Second)
	require.NotZero(t, s.outcomes()[0].Id, "saving goes on without the store")
	require.False(t, catalog.InGap(s.c.cat.Stored.Gaps, passed))

	s.destroy(bundle)
	s.ups[0].Records, s.ups[0].Notices, s.ups[1].Records, s.ups[1].Notices, s.ups[2].Records = nil, nil, nil, nil, nil
	s.restart()
	s.pass(5 * time.Second)
	require.True(t, catalog.InGap(s.c.cat.Stored.Gaps, passed))
	require.Zero(t, s.ups[2].Notices.Len(), "the store has it now")
}
