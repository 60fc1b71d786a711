package restore

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
)

func TestAFilesEndIsReadOnce(t *testing.T) {
	file := bundle.At(strings.NewReader("0123456789"), 10)
	for most, want := range map[int64]int{0: 3, 4: 3, 6: 2, 20: 1} {
		reads := 0
		from := withEnding(func(offset, length int64) (io.ReadCloser, error) {
			reads++
			return file(offset, length)
		}, most)
		for text, at := range map[string][2]int64{"89": {-2, 2}, "4567": {-6, 4}, "0123456789": {-12, 12}} {
			body, err := from(at[0], at[1])
			require.NoError(t, err)
			got, err := io.ReadAll(body)
			require.NoError(t, err)
			require.Equal(t, text, string(got))
		}
		require.Equal(t, want, reads, most)
	}
}
