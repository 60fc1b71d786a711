package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

func TestOnlyNodesThatTheJobCanDoWithoutAreGivenUp(t *testing.T) {
	lose := func(spares int, harm func(*world)) []string {
		w := newWorld(t, 5, Config{Spares: spares})
		w.state.Settings = &pb.Settings{RestoreWaitMs: 30_000}
		w.save(1)
		harm(w)
		w.pass(time.Second)
		return w.forgone
	}
	require.Equal(t, []string{"n1"}, lose(1, func(w *world) { w.down(1) }))
	require.Equal(t, []string{"n4"}, lose(1, func(w *world) { w.down(4) }), "a spare")
	require.Empty(t, lose(1, func(w *world) { w.down(1); w.down(2) }), "the job needs one of them back")
	require.Empty(t, lose(1, func(w *world) { w.restart(0); w.down(1) }), "nodes are coming back")
	require.Equal(t, []string{"n1"}, lose(1, func(w *world) { w.restart(0); w.down(1); w.pass(30 * time.Second) }), "but not this one")
}
