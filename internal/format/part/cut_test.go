package part

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A question comes from another node, so none may crash the holder or get bytes that are not the chunk's.
func FuzzCut(f *testing.F) {
	for _, m := range []*Move{{From: -5, Run: 8, Levels: []Level{{Count: 3, From: 100}, {Count: 4, From: 16}}}, {From: 250, Run: 1 << 40}} {
		question, _ := Ask([]*Move{m}, 0, 256)
		f.Add(question)
	}
	f.Add([]byte{0, 16, 2, 4, 2}) // runs that overlap
	f.Fuzz(func(t *testing.T, question []byte) {
		answer, release, err := Cut(question, make([]byte, 256))
		if err != nil {
			return
		}
		defer release()
		moves, _ := parse(question)
		bytes := hashBytes
		for _, m := range moves {
			bytes += m.Within(0, 256)
		}
		require.Len(t, answer, int(bytes))
	})
}
