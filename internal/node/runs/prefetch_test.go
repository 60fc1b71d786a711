package runs

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"halyard.example/kedge/internal/format/bundle"
)

func TestARankIsGivenNothingPastAGap(t *testing.T) {
	var f front
	assert.Zero(t, f.reach(bundle.ChunkBytes+1))
	assert.False(t, f.add(1))
	assert.False(t, f.add(3))
	assert.Zero(t, f.reach(bundle.ChunkBytes+1))
	assert.True(t, f.add(0))
	assert.EqualValues(t, 2*bundle.ChunkBytes, f.reach(1))
}
