package watched

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
)

func TestAnEditedExportIsPutBackWholeOrRefused(t *testing.T) {
	const piece = "b@0000000000000000"
	fit := func(sizes map[string]int64) (slice, error) {
		r, entries := record{Slices: []slice{{Path: "a", Length: 5, Bytes: 5}, {Path: "b", Length: 5, Bytes: 9}}}, []client.Entry{{Name: RecordRegion}}
		for name, bytes := range sizes {
			entries = append(entries, client.Entry{Name: name, Bytes: bytes, File: true})
		}
		err := r.fit(entries)
		return r.Slices[0], err
	}
	for _, bytes := range []int64{0, 3, 5, 7} {
		a, err := fit(map[string]int64{"a": bytes, piece: 5})
		require.NoError(t, err)
		require.Equal(t, slice{Path: "a", Length: bytes, Bytes: bytes}, a)
	}
	for says, sizes := range map[string]map[string]int64{"all of a": {piece: 5}, "all of b": {"a": 5, piece: 6}, "has c": {"a": 5, piece: 5, "c": 1}} {
		_, err := fit(sizes)
		require.ErrorContains(t, err, says)
	}
}
