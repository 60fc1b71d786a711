package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHandOversAreHeldToTheirPromise(t *testing.T) {
	handOver := func(s *story, read int64, kept Entry) []int {
		began := s.now - 1
		s.resume("r2", "r1", 1).add(Event{Op: HandOver, Note: "r1", Usage: &Usage{Disk: read}}).edit(func(e *Event) { e.Call = began })
		return s.add(Event{Op: Released, Entries: []Entry{kept}}).broken(Defaults)
	}
	saved := func() *story { return newStory().fresh("r1").save(1) }
	whole, broken := Entry{ID: 1, Step: 1, State: "saved"}, []int{handOverPromise}
	require.Empty(t, handOver(saved(), 0, whole))
	require.Equal(t, broken, handOver(saved(), 1, whole))
	require.Equal(t, broken, handOver(saved().call(2), 0, whole))
	require.Equal(t, broken, handOver(saved(), 0, Entry{ID: 1, Step: 1, State: "saved", Short: 1}))
}

func TestARestoreMayFailOnlyIfAllOfTheOldNodesGoDuringIt(t *testing.T) {
	after := func(killed ...string) []int {
		s := newStory().fresh("r1").save(1).drain(1).save(2).as("r2").both(Event{Op: Open, Size: 2, Node: "d"})
		s.both(Event{Op: Probe, ID: 2, Step: 2}).harm(Kill, killed...)
		return s.both(Event{Op: Restore, Code: Unreachable, Error: "no node that holds it is up"}).broken(Defaults)
	}
	require.Empty(t, after("a", "b"))
	require.Equal(t, []int{1}, after("a", "c"))
}
