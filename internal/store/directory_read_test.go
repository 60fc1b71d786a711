package store

import (
	"bytes"
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// The reads straddle a boundary of the alignment, and all are open at once, as in a look at a checkpoint's files.
func TestShortReadsTakeLittleMemory(t *testing.T) {
	st, err := Open(t.TempDir())
	require.NoError(t, err)
	defer st.Close()
	data := bytes.Repeat([]byte("0123456"), alignBytes)
	require.NoError(t, st.Put(t.Context(), "file", bytes.NewReader(data)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got := make([]byte, alignBytes)
	for i := range int64(callsAtOnce) {
		offset := alignBytes - 1 - i
		r, err := st.Read(t.Context(), "file", offset, alignBytes)
		require.NoError(t, err)
		defer r.Close()
		_, err = io.ReadFull(r, got)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data[offset:][:alignBytes], got))
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(20<<20))
}
