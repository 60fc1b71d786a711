package tier

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/affinity"
	"halyard.example/kedge/internal/node/sched"
)

// machine is memory that a pool shares with a job, whose use the test sets.
type machine struct{ job atomic.Int64 }

func newMachine(p *Pool, limit int64) *machine {
	m := new(machine)
	p.budget.read = func() Memory { return Memory{limit, limit - m.job.Load() - p.allocated(), "this machine"} }
	p.budget.measured = p.budget.measured.AddDate(-1, 0, 0)
	return m
}

// large is a shard of which a lean pool has room for one.
const large = 48 << 20

func leanPool(t *testing.T) (*Pool, *machine) {
	p := Limits{Bytes: 1 << 30, Lean: true}.NewPool(sched.New(), noop)
	t.Cleanup(p.Close)
	p.Claim(map[uint32]Claim{0: {large, affinity.Anywhere}})
	return p, newMachine(p, 1<<30)
}

// snapshot takes rank 0's buffer for a bundle, and leaves it pinned.
func snapshot(t *testing.T, p *Pool, id uint64) *Buffer {
	b, err := p.Take(0, large)
	require.NoError(t, err)
	require.NoError(t, b.Allocated(t.Context()))
	b.Label(Key{id, 0}, nil)
	return b
}

func TestALeanPoolHoldsTheStateOnce(t *testing.T) {
	p, _ := leanPool(t)
	prepared, release := p.Prepare(0, large)
	release()
	require.Len(t, prepared, 1)
	for id := uint64(1); id < 4; id++ {
		b := snapshot(t, p, id)
		assert.Equal(t, prepared[0].ID(), b.ID())
		b.Release()
	}
	p.Claim(nil) // the ranks are being relaunched
	_, _ = p.review()
	assert.True(t, p.Has(Key{3, 0}))
	assert.EqualValues(t, large, p.used())
}

func TestALeanPoolGrowsRatherThanSkipAndShrinksAgain(t *testing.T) {
	p, _ := leanPool(t)
	flushing := snapshot(t, p, 1)
	snapshot(t, p, 2).Release()
	flushing.Release()
	for id := uint64(3); id < 5; id++ {
		_, _ = p.review()
		assert.EqualValues(t, 2*large, p.used())
		snapshot(t, p, id).Release()
	}
	_, _ = p.review()
	assert.EqualValues(t, large, p.used())
	assert.True(t, p.Has(Key{4, 0}))
}

func TestOnlyAJobThatGrowsNearItsLimitSqueezesThePool(t *testing.T) {
	for _, c := range []struct {
		atSnapshot, later int64 // MiB left
		want              bool
	}{{600, 200, false}, {600, 120, true}, {120, 110, false}, {120, 60, true}} {
		p, m := leanPool(t)
		m.job.Store(1<<30 - large - c.atSnapshot<<20)
		snapshot(t, p, 1)
		m.job.Store(1<<30 - large - c.later<<20)
		_, _ = p.review()
		assert.Equal(t, c.want, p.Squeezed(), c)
	}
}

func TestThePoolGivesWayToAGrowingJob(t *testing.T) {
	p, m := leanPool(t)
	first := snapshot(t, p, 1)
	newest := snapshot(t, p, 2)
	first.Release()
	leave := func(bytes int64) *Shortage {
		m.job.Store(1<<30 - p.used() - bytes)
		_, shortage := p.review()
		return shortage
	}
	assert.Nil(t, leave(100<<20))
	assert.EqualValues(t, large, p.used(), "what only adds speed goes first")
	assert.NotNil(t, leave(10<<20), "a buffer in use cannot go, so its user is told")

	newest.Release()
	ticket := new(fakeTicket)
	p.Offer(0, large, ticket, func(b *Buffer) { ticket.buffer = b })
	require.NotNil(t, ticket.buffer)
	assert.Nil(t, leave(10<<20))
	assert.Zero(t, p.used())
	assert.Nil(t, ticket.buffer)

	prepared, release := p.Prepare(0, large)
	release()
	assert.Empty(t, prepared)
	_, err := p.Take(0, large)
	assert.ErrorIs(t, err, ErrFull)
	assert.ErrorContains(t, err, "this machine has only 10 MiB of its 1.0 GiB left")
	assert.Nil(t, leave(500<<20))
	snapshot(t, p, 3).Release()
}

func TestLimitsComeFromTheMachineAndEveryCgroup(t *testing.T) {
	root := t.TempDir()
	put := func(name, text string) {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(text), 0o600))
	}
	put("proc/meminfo", "MemTotal:  800 kB\nMemFree: 1 kB\nMemAvailable:   300 kB\n")
	assert.Equal(t, Memory{800 << 10, 300 << 10, "this machine"}, tightest(readLimits(root)))

	put("proc/self/cgroup", "0::/job/step\n")
	put("sys/fs/cgroup/job/step/memory.max", "7000\n")
	put("sys/fs/cgroup/job/memory.max", "max\n")
	put("sys/fs/cgroup/job/memory.high", "8000\n")
	put("sys/fs/cgroup/job/memory.stat", "anon 1000\nfile 5000\nshmem 500\n")
	assert.Equal(t, Memory{8000, 6500, "cgroup /job"}, tightest(readLimits(root)))

	put("proc/self/cgroup", "5:cpu:/other\n4:memory:/container\n") // mounted at its own group
	put("sys/fs/cgroup/memory/memory.limit_in_bytes", "800\n")
	put("sys/fs/cgroup/memory/memory.stat", "total_rss 100\ntotal_cache 600\n")
	assert.Equal(t, Memory{800, 700, "cgroup /"}, tightest(readLimits(root)))
}

// The test holds the lock that a resize takes first, and so looks at the slab at the worst moment.
func TestABufferLosesItsLabelBeforeItShrinks(t *testing.T) {
	const big = 16 * Block
	p := NewPool(big, noop)
	defer p.Close()
	b, err := p.Take(0, big)
	require.NoError(t, err)
	b.Label(Key{1, 0}, nil)
	b.Release()
	s := b.slab
	s.mapped.RLock()
	var taker sync.WaitGroup
	taker.Go(func() {
		small, err := p.Take(0, Block)
		if assert.NoError(t, err) {
			small.Release()
		}
	})
	for s.mapped.TryRLock() { // until the resize waits
		s.mapped.RUnlock()
	}
	s.moving.RLock()
	assert.Zero(t, s.key)
	s.moving.RUnlock()
	s.mapped.RUnlock()
	taker.Wait()
}

func TestALeanPoolNamesItsBacklogAndNotItsCap(t *testing.T) {
	p, _ := leanPool(t)
	for id := range uint64(leanFloor / large) {
		defer snapshot(t, p, id+1).Release()
	}
	_, err := p.Take(0, large)
	assert.ErrorIs(t, err, ErrBacklog)
	assert.ErrorIs(t, err, ErrFull)
}

func TestALimitIsTheAgentsAloneOnlyIfARankIsSeenOutsideIt(t *testing.T) {
	root := t.TempDir()
	for process, group := range map[string]string{"self": "0::/job/agent\n", "7": "0::/job/ranks\n"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, "proc", process), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, "proc", process, "cgroup"), []byte(group), 0o600))
	}
	assert.Equal(t, map[string]bool{"cgroup /job/agent": false, "cgroup /job": true, "cgroup /": true}, sharedLimits(root, 7))
	assert.True(t, sharedLimits(root, 0)["cgroup /job/agent"])
}
