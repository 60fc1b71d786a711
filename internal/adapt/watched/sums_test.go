package watched

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
)

// middle is an output with a byte far from its ends that a test changes.
type middle struct {
	*testing.T
	path  string
	bytes []byte
}

func newMiddle(t *testing.T) *middle {
	return &middle{t, filepath.Join(t.TempDir(), "history"), make([]byte, 8*client.SummedBlock)}
}

// step appends a block, and returns the file's length.
func (m *middle) step(index byte) int64 {
	m.bytes = append(m.bytes, make([]byte, client.SummedBlock)...)
	m.bytes[4*client.SummedBlock] = index
	require.NoError(m, os.WriteFile(m.path, m.bytes, 0o600))
	return int64(len(m.bytes))
}

func (m *middle) fits(at mark) error {
	_, err := client.RewindOutput(m.path, client.OutputMark(at))
	return err
}

func TestAnOutputsMiddleMayChangeButNotForEachSet(t *testing.T) {
	m, w := newMiddle(t), &watcher{}
	for _, index := range []byte{0, 1, 1, 2} {
		_, err := w.markOutputs(map[string]int64{m.path: m.step(index)})
		require.NoError(t, err)
		require.Equal(t, int64(len(m.bytes)), w.marks[m.path].Summed)
		require.NoError(t, m.fits(w.marks[m.path]))
	}
	_, err := w.markOutputs(map[string]int64{m.path: m.step(3)})
	require.ErrorContains(t, err, "rewritten earlier bytes")
}

func TestTheRecountOfALargeOutputGoesOnFromSetToSet(t *testing.T) {
	m := newMiddle(t)
	at, _, err := markOf(m.path, m.step(0))
	require.NoError(t, err)
	at = at.further(m.path, &[]int64{summedPerSet}[0])
	m.step(1)
	var r recount
	for range 3 {
		require.ErrorIs(t, m.fits(at), client.ErrMismatch)
		allowance := int64(3 * client.SummedBlock)
		at.Summed, at.Chain, err = r.carry(m.path, at, &allowance)
		require.NoError(t, err)
	}
	require.NoError(t, m.fits(at))
}
