package snapshot

import (
	"io/fs"
	"slices"
	"testing"
	"unicode/utf8"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func FuzzMessage(f *testing.F) {
	f.Add((&message{kind: kindHello, id: 1, arg: [4]uint64{1, 2}, text: [3]string{"job", "run"}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var frame [messageBytes]byte
		copy(frame[:], data)
		var m, again message
		if m.decode(&frame) != nil {
			return
		}
		require.True(t, utf8.ValidString(m.text[0]) && utf8.ValidString(m.text[1]))
		require.NoError(t, again.decode((*[messageBytes]byte)(m.encode())))
		require.Equal(t, []any{m.kind, m.id, m.code, m.arg}, []any{again.kind, again.id, again.code, again.arg})
	})
}

// Whatever table is accepted, every copy that it asks for stays inside the shard.
func FuzzTable(f *testing.F) {
	h := header{Bytes: 3*mib + 5, Entries: 2, Spans: 1, Chunks: 2, Name_bytes: 6}
	seed := slices.Concat(
		bytesOf(unsafe.Slice(&h, 1)),
		bytesOf([]entry{{Bytes: 3*mib - 1, Name_bytes: 1}, {Offset: 3 * mib, Bytes: 5, Name_at: 2, Name_bytes: 3, Is_file: 1}}),
		bytesOf([]span{{Address: 4096, Offset: 16, Bytes: 2 * mib}}),
		make([]byte, 8), []byte("a\x00d/f\x00"))
	require.NoError(f, new(table).parse(seed, nil, new(fakeRank).AdmitList))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		aligned := bytesOf(make([]uint64, len(data)/8+1))
		var parsed table
		if parsed.parse(aligned[:copy(aligned, data)], nil, new(fakeRank).AdmitList) != nil {
			return
		}
		require.Len(t, parsed.states, chunksOf(parsed.bytes))
		var end, spanned, visited int64
		for _, r := range parsed.regions {
			require.True(t, r.Offset >= end && r.Offset < end+regionAlign && r.Offset%regionAlign == 0 && r.Bytes >= 0)
			require.True(t, !r.File || fs.ValidPath(r.Name))
			end = r.Offset + r.Bytes
		}
		require.Equal(t, parsed.bytes, end)
		for _, s := range parsed.spans {
			spanned += int64(s.Bytes)
		}
		for chunk := range parsed.states {
			require.NoError(t, pieces(parsed.spans, span.extent, chunk, func(_ span, from, to int64) error {
				require.True(t, 0 <= from && from < to && to <= parsed.bytes)
				visited += to - from
				return nil
			}))
		}
		require.Equal(t, spanned, visited)
	})
}
