package tier

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/node/sched"
)

func TestASmallDisklessStateGetsWorkersWhileMemoryIsPlentiful(t *testing.T) {
	const state, limit = 448 << 20, 16 << 30
	s := sched.New()
	s.Diskless = true
	p := Limits{Bytes: limit}.NewPool(s, noop)
	t.Cleanup(p.Close)
	m := newMachine(p, limit)
	p.Expect(sizing.Job{State: state, Keep: 1, Copies: 2, Diskless: true})
	_, _ = p.review()
	assert.Equal(t, sizing.Job{State: state}.Workers(), s.Need(state).Workers())
	assert.True(t, p.Need().HasRings())
	_, release, err := p.Rooms.Take()
	require.NoError(t, err)
	release()

	m.job.Store(limit - limit/8 - 5*state)
	_, _ = p.review()
	assert.Equal(t, 2, s.Need(state).Workers())
	assert.False(t, p.Need().HasRings())
	assert.Zero(t, p.ledger.of(forWork))
}
