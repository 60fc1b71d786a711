package quorum

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestALeaderThatResignsIsReplacedAndThenFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{ctx: t.Context()}
		a, b, c := n.add(), n.add(), n.add()
		n.Lock()
		a.sit(1, Found)
		n.Unlock()
		n.leader(t).term.Resign()
		want(n.leader(t), a, b, c)
		require.Same(t, a, n.leader(t), "it was the only voter")

		a.term.Vouch(true)
		a.term.Resign()
		next := n.leader(t)
		require.NotSame(t, a, next)
		require.NoError(t, next.term.Commit([]byte{1}))
		require.Same(t, next, n.leader(t))
		require.Equal(t, []byte{1}, a.Snapshot())
	})
}
