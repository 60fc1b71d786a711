package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
)

func TestAnEpochEndsWhenItsIDsDo(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	s.saveOne(run)
	s.pass(time.Minute)

	// With the store down, it gives its last ID, and no more.
	own, last := s.c.cat.Epoch(), ledger.LastID(s.c.cat.Epoch())
	s.storeDown, s.c.cat.LastId = true, last-1
	s.saveOne(run)
	require.Equal(t, last, s.c.cat.Outcome(2).GetId())
	s.saveOne(run)
	require.Contains(t, s.c.cat.Outcome(3).GetSkip().GetDetail(), "used up their checkpoint IDs")
	_, err := s.c.cat.Decide(&pb.Command{Verb: pb.Command_RESET}, catalog.Reach{})
	require.ErrorContains(t, err, "used up their checkpoint IDs")
	require.Equal(t, last, s.c.cat.LastId)

	s.storeDown = false
	s.lead(s.c.cat)
	s.pass(time.Minute)
	entry, err := ledger.Read(t.Context(), s.store)
	require.NoError(t, err)
	require.True(t, entry.Vacant)
	require.Greater(t, entry.Epoch, own)
}
