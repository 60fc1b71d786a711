package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestOnlyAnUnpinOfWhatIsOutOfReachGivesItUp(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	for _, up := range s.ups {
		up.Hello.Settings.KeepRule = "2,1steps:50"
	}
	s.lead(s.c.cat)
	run := s.launch("run1")
	s.saveOne(run)
	s.saveOne(run, func(a *pb.AttemptReport) { a.Pin = true })
	id := s.c.cat.LastId
	s.saveOne(run)
	unpin := func() { require.Empty(t, s.ask(&pb.Command{Verb: pb.Command_UNPIN, Id: id}).Error) }
	owed := func() bool { return s.c.reporter.Info(s.c.cat.Find(id)).Owed }

	unpin()
	s.destroy(run.Attempts[1].Bundle.Id)
	s.saveOne(run)
	require.True(t, owed(), "it was whole when it was unpinned")

	unpin()
	require.False(t, owed())
	require.Equal(t, []uint64{id}, s.c.Stored().GivenUp)
}
