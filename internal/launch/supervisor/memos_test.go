package supervisor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARelaunchAfterAFaultRecalls(t *testing.T) {
	var line memoLine
	var last Plan
	recalls := func(p Plan) bool {
		if p.Counts == nil {
			p.Counts = []int{2, 2}
		}
		line.launch(&p, time.Unix(1000, 0))
		require.Greater(t, p.Memo.Launch, last.Memo.Launch)
		kept := p.Memo.Floor == last.Memo.Floor
		require.Equal(t, kept, p.Memo.Floor < p.Memo.Launch)
		last = p
		return kept
	}
	const crash, loss, saved, unsaved = true, false, true, false
	require.False(t, recalls(Plan{}))
	require.False(t, recalls(Plan{}), "with no fault")
	line.fail(crash, saved)
	require.True(t, recalls(Plan{}))
	line.fail(loss, unsaved)
	require.True(t, recalls(Plan{}))
	line.fail(crash, unsaved)
	require.False(t, recalls(Plan{}), "a second crash with no save between")
	line.fail(crash, saved)
	require.True(t, recalls(Plan{}))
	line.fail(loss, saved)
	line.cut()
	require.False(t, recalls(Plan{}), "a rollback")
	line.fail(loss, saved)
	require.False(t, recalls(Plan{LastTry: true}))
	line.fail(loss, saved)
	require.False(t, recalls(Plan{Counts: []int{3, 1}}), "another layout")
}
