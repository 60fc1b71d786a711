package codec

import (
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// fixture is a stored chunk. Its name ends in the start of its content's SHA-256.
type fixture struct {
	name    string
	encoded []byte
	id      ID
	size    int
}

func fixtures(t testing.TB) (all []fixture) {
	files, _ := filepath.Glob("testdata/*.*")
	require.Len(t, files, 4)
	for _, file := range files {
		encoded, err := os.ReadFile(file)
		require.NoError(t, err)
		stored := fixture{file, encoded, Field, 11999}
		if strings.HasPrefix(file, "testdata/lanes") {
			stored.id, stored.size = Lanes, 64999
		}
		all = append(all, stored)
	}
	return all
}

// Stored chunks must decode for ever, on every processor.
func TestStoredChunksStillDecode(t *testing.T) {
	for _, stored := range fixtures(t) {
		sum := sha256.Sum256(onEachProcessor(t, func() []byte {
			data := make([]byte, stored.size)
			return result(data, Decode(data, stored.encoded, stored.id))
		}))
		require.Equal(t, filepath.Ext(stored.name), fmt.Sprintf(".%x", sum[:8]))
	}
}

func TestFieldPredictorsMatchTheFormat(t *testing.T) {
	var r fieldReader
	for _, value := range []float64{2, 3, 5, 11, 23, 47, 97, 199} {
		r.words = append(r.words, math.Float64bits(value))
	}
	for predictor, want := range []float64{199, 301, 353, 23, 211, 44, 307} {
		require.Equal(t, want, math.Float64frombits(r.guess(8, predictor, 4)), "predictor %d", predictor)
	}
}
