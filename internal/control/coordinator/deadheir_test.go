package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

func TestADeadHeirIsNotAwaitedForWhatItDeleted(t *testing.T) {
	for _, writes := range []int{2, 4, 8} {
		s := newStory(t)
		s.claim("first", "a", "b")
		run := s.launch("run1")
		for range 3 { // the first is kept only for its drain
			s.capture(run)()
			s.pass(5 * time.Second)
		}
		run.Connected = 0
		s.c.Connect(successorSession, &pb.Up{Successor: true, Hello: &pb.Hello{Name: "c", Domain: "c", Allocation: "second"}}, s.now)
		s.c.Command(1, &pb.Command{Verb: pb.Command_TAKE_OVER, From: "first", To: "second"})
		s.pass(4 * time.Second)
		require.Empty(t, handOver(s).Error)
		donors, n := s.ups, 0
		s.holds = func(storejob.Job) bool { n++; return n > writes }
		arrive(s)
		for _, up := range donors {
			gone := func(id uint64) bool { return slices.Contains(s.sent[up.Hello.Name].Forget, id) }
			up.Records = slices.DeleteFunc(up.Records, gone)
			up.Inherited = slices.DeleteFunc(up.Inherited, func(r *pb.Record) bool { return gone(r.Id) })
		}
		s.holds, s.held = nil, nil
		s.claim("first")
		s.ups = donors
		s.lead(s.c.cat)
		s.pass(3 * time.Minute)
		assert.False(t, s.c.cat.History().LacksHanded(), "after %d writes; donors have %v; waits: %v", writes, donors[0].Records, s.c.fleet.AnyAbsent())
	}
}
