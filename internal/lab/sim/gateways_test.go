package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A node may come back behind another gateway, and a gateway may lose all its nodes.
func TestSeveralGatewaysBreakNoPromise(t *testing.T) {
	t.Parallel()
	for s := range uint64(10) {
		w := newWorld(s+1, nil, func(w *world) { w.gateways = 3 })
		w.play()
		assert.Empty(t, w.violation, "seed %d", s+1)
	}
}
