package codec

import (
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Stored chunks must decode for ever, on every processor. Each fixture's name
// ends in the start of its content's SHA-256.
func TestStoredChunksStillDecode(t *testing.T) {
	files, _ := filepath.Glob("testdata/f*.*")
	require.Len(t, files, 2)
	for _, file := range files {
		encoded, err := os.ReadFile(file)
		require.NoError(t, err)
		data := make([]byte, 11999)
		require.NoError(t, Decode(data, encoded, Field))
		sum := sha256.Sum256(data)
		require.Equal(t, filepath.Ext(file), fmt.Sprintf(".%x", sum[:8]))
	}
}

func TestPredictorsMatchTheFormat(t *testing.T) {
	var words []uint64
	for _, value := range []float64{2, 3, 5, 11, 23, 47, 97, 199, 1} {
		words = append(words, math.Float64bits(value))
	}
	for p, want := range []float64{199, 301, 353, 23, 211, 44, 307} {
		words[8] = math.Float64bits(want)
		symbols := []byte{1}
		guessWords(words, []span{{8, 9}}, []uint64{0}, symbols, words[7], model{predictor(p), 4}, 0)
		require.Zero(t, symbols[0], "predictor %d", p)
	}
}
