package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/coordinator/tasks"
	"halyard.example/kedge/internal/format/pb"
)

func (s *story) isMending(bundle uint64, node string) bool {
	return slices.ContainsFunc(s.c.tasks.All(), func(t *tasks.Task) bool {
		return t.Kind == pb.Task_FETCH && t.Bundle().Id == bundle && t.Node.Name() == node
	})
}

func TestDamageOutlastsASessionAndALeader(t *testing.T) {
	for name, upset := range map[string]func(*story){
		"session": func(s *story) {
			s.c.Disconnect(2, s.now)
			s.c.Step(s.now)
			s.c.Connect(2, proto.CloneOf(s.ups[1]), s.now)
		},
		"leader": func(s *story) { s.lead(s.c.cat) },
		"epoch":  (*story).restart,
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.claim("first", "a", "b")
			bundle := s.save(s.launch("run1"), 0, 1)
			s.ups[1].Report.Damage = []*pb.Damage{{Serial: 1, Bundle: bundle, Node: "b"}}
			s.pass(time.Second)
			require.True(t, s.isMending(bundle, "b"))
			upset(s)
			s.pass(8 * time.Second)
			require.True(t, s.c.copies.IsDamaged(bundle, "b"))
			require.True(t, s.isMending(bundle, "b"))
		})
	}
}

func TestDamageFromBeforeTheCommitIsMended(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b")
	run := s.launch("run1")
	replicate := s.capture(run)
	bundle := run.Attempts[0].Bundle.Id
	s.ups[1].Report.Damage = []*pb.Damage{{Serial: 1, Bundle: bundle, Node: "b"}}
	replicate()
	s.pass(8 * time.Second)
	require.True(t, s.isMending(bundle, "b"))
}
