package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

// The restore has put the last checkpoint's bytes in this rank's memory when another rank finds its shard lost.
func TestARestoreThatFailsInMidRunStopsCheckpointsAndForgetsItsChoice(t *testing.T) {
	h := newHost(t)
	c := open(t, h, client.Options{})
	save := func(step int64, bytes int) *fakeCapture {
		require.NoError(t, c.Protect("u", random(bytes)))
		require.NoError(t, c.Checkpoint(step, client.Required))
		return h.outcome(0, uint64(step))
	}
	older := save(1, 10)
	save(2, 20)
	_, err := c.Restore()
	require.NoError(t, err)
	h.locked(func() { h.verdict = errcode.New(errcode.Lost, "no copy verifies") })
	_, err = c.Restore()
	require.ErrorIs(t, err, client.ErrLost)
	requireError(t, c.Checkpoint(3, client.Required), client.ErrUnsafe, "restore again")

	h.locked(func() { h.verdict, h.saved[0] = nil, older })
	bytes, err := c.SavedSize("u")
	require.NoError(t, err)
	require.EqualValues(t, 10, bytes)
	require.NoError(t, c.Protect("u", make([]byte, bytes)))
	_, err = c.Restore()
	require.NoError(t, err)
	require.NoError(t, c.Checkpoint(4, client.Required))
}
