package tier

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/node/affinity"
)

func TestOnlyACallGivesADisklessPoolWhatTheRanksHaveFreed(t *testing.T) {
	p := NewPool(1<<30, noop)
	t.Cleanup(p.Close)
	m := newMachine(p, 1<<30)
	ranks := func(claims map[uint32]Claim, bytes int64) {
		p.Claim(claims)
		p.Expect(sizing.Job{Diskless: true})
		m.job.Store(bytes)
		_, _ = p.review()
	}
	one, most := map[uint32]Claim{0: {large, affinity.Anywhere}}, 1<<30-sizing.Margin(1<<30)-large
	ranks(one, most/2)
	p.AllCalled()
	buffer := snapshot(t, p, 1)
	ranks(one, most)

	// A rank's memory goes before its connection does, and the next may connect before it touches any.
	for _, claims := range []map[uint32]Claim{one, nil, one} {
		ranks(claims, 0)
		assert.ErrorIs(t, p.Keep(false).Promise(large, 0), ErrFull)
		assert.ErrorIs(t, p.Fits(large, large), ErrFull)
		assert.Less(t, p.Room()-p.aside(), int64(2*large))
		_, err := p.Stage(Key{2, 0}, large)
		assert.ErrorIs(t, err, ErrFull)
	}

	buffer.Release()
	larger, err := p.Stage(Key{2, 0}, 2*large)
	require.NoError(t, err, "another job may restore more than the last left room for")
	larger.Release()

	p.AllCalled()
	assert.NoError(t, p.Keep(false).Promise(large, 0))
}

func TestAKeeperHasTheMemoryThatItsRanksHaveLeft(t *testing.T) {
	p := NewPool(1<<30, noop)
	t.Cleanup(p.Close)
	m := newMachine(p, 1<<30)
	for _, bytes := range []int64{1<<30 - sizing.Margin(1<<30), 0} {
		p.Claim(map[uint32]Claim{0: {large, affinity.Anywhere}})
		p.Expect(sizing.Job{Diskless: true})
		m.job.Store(bytes)
		_, _ = p.review()
	}
	p.Claim(nil)
	assert.Greater(t, LeftoverOf(p).Room(), int64(1<<29))
	assert.ErrorIs(t, p.Keep(false).Promise(1<<29, 0), ErrFull)
	LeftoverOf(p).Forgo(true)
	assert.NoError(t, p.Keep(false).Promise(1<<29, 0))
}
