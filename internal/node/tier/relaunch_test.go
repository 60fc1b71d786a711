package tier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/affinity"
	"halyard.example/kedge/internal/node/sched"
)

// A run's ranks leave one by one, and so do the next run's come.
func TestBuffersOutlastARelaunch(t *testing.T) {
	const bytes = 160 << 20
	p := Limits{Bytes: 1 << 30, Lean: true}.NewPool(sched.New(), func() {})
	defer p.Close()
	p.budget.read = func() Memory { return Memory{Limit: 1 << 40, Free: 1 << 40} }
	_, _ = p.review()
	save := func(ranks ...uint32) {
		for _, rank := range ranks {
			b, err := p.Take(rank, bytes)
			require.NoError(t, err)
			b.Label(Key{1, rank}, nil)
			b.Release()
		}
		_, _ = p.review()
	}
	claim := Claim{Bytes: bytes, NumaNode: affinity.Anywhere}
	p.Claim(map[uint32]Claim{0: claim, 1: claim})
	save(0, 1, 0, 1)
	p.Claim(map[uint32]Claim{0: claim})
	save()
	require.True(t, p.Has(Key{1, 1}))
	save(0, 0)
	require.False(t, p.Has(Key{1, 1}), "the job has gone on without that rank")
}
