package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

func TestASaveOfTheCrashedLaunchProvesNoNodeAtFault(t *testing.T) {
	w := newWard(1, 3, nil)
	bad := illness{crashes: on(w.slots[1], time.Hour)}
	for len(w.named("evict")) == 0 || w.plan == nil {
		w.run(bad, w.age()+time.Second)
	}
	late := &pb.CheckpointInfo{Id: facts.LastID(w.state) + 1, Step: w.step + 1, State: pb.StateSaved}
	w.state.Checkpoints, w.now = append(w.state.Checkpoints, late), w.now.Add(20*time.Minute)
	w.state.Run.Progress++
	w.look(nil)
	require.Empty(t, w.named("blame"))
	require.Len(t, w.run(bad, day).named("blame"), 1)
}
