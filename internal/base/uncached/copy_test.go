package uncached

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyIsCopy(t *testing.T) {
	src := make([]byte, 2*mostBytes+4*line)
	_, _ = rand.NewChaCha8([32]byte{}).Read(src)
	for _, n := range []int{0, 1, leastBytes - 1, leastBytes, leastBytes + line + 1, 2*mostBytes + 1} {
		for _, at := range []int{0, 1, line - 1, line} {
			for _, room := range []int{n / 2, n, n + line} {
				got, want := make([]byte, n+3*line), make([]byte, n+3*line)
				require.Equal(t, copy(want[at:][:room], src[3:][:n]), Copy(got[at:][:room], src[3:][:n]))
				require.True(t, bytes.Equal(want, got))
			}
		}
	}
}
