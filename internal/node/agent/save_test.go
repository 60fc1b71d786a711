package agent

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/ranks"
	"halyard.example/kedge/internal/node/snapshot"
)

// frozen is a peer that accepts connections and never answers.
func frozen(t *testing.T) *pb.Peer {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { l.Close() })
	return &pb.Peer{Name: "frozen", Domain: "rack-frozen", DataAddress: l.Addr().String()}
}

func (n *node) breakDisk(t *testing.T) {
	dirs, _ := filepath.Glob(filepath.Join(n.config.Dir, "*", "bundles"))
	require.NoError(t, os.Remove(dirs[0]))
	require.NoError(t, os.WriteFile(dirs[0], nil, 0o600))
}

func (n *node) skip(t *testing.T) (skip *pb.Skip) {
	t.Helper()
	n.until(t, "a skip", func(r *pb.Report) bool {
		for _, at := range r.Runs[0].Attempts {
			if skip = at.Skip; skip != nil {
				return true
			}
		}
		return false
	})
	return skip
}

func TestAnAttemptWaitsForItsFirstPartner(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	a, b := s.start("a"), s.start("b")
	checkpoint(t, a.open(t, "run", 0, 1), 1, state(1, shardBytes))
	sealed := a.sealed(t, 1)
	a.Obey(&pb.Orders{Partners: peers(b)})
	assert.Equal(t, sealed.Root, b.until(t, "a synced copy", holds(sealed.Id, true)).Holdings[0].Root)
}

func TestABadPartnerIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, bad := range map[string]func(*site) *pb.Peer{
		"frozen": func(*site) *pb.Peer { return frozen(t) },
		"dead": func(s *site) *pb.Peer {
			n := s.start("dead")
			n.stop()
			return n.peer
		},
		"full":             func(s *site) *pb.Peer { return s.start("full", func(c *Config) { c.Disk = 1 << 20 }).peer },
		"of another store": func(s *site) *pb.Peer { return newSite(s.t).start("stranger").peer },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			a, good := s.start("a"), s.start("good")
			a.Obey(&pb.Orders{Partners: []*pb.Peer{bad(s), good.peer}})
			checkpoint(t, a.open(t, "run", 0, 1), 1, state(1, shardBytes))
			good.until(t, "a copy", holds(a.sealed(t, 1).Id, true))
		})
	}
}

func TestACopyIsSentAgainIfItsHolderDiesBeforeTheOutcome(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	a, b, c := s.start("a"), s.start("b"), s.start("c")
	// With both named from the start, a hedge could make either the holder.
	a.Obey(&pb.Orders{Partners: peers(b)})
	checkpoint(t, a.open(t, "run", 0, 1), 1, state(1, shardBytes))
	id := a.sealed(t, 1).Id
	b.until(t, "a copy", holds(id, true))
	a.Obey(&pb.Orders{Partners: peers(b, c)})
	b.stop()
	c.until(t, "a second copy", holds(id, true))
}

func TestFullPartnersSkipTheAttempt(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	a, b := s.start("a"), s.start("b", func(c *Config) { c.Disk = 1 << 20 })
	a.Obey(&pb.Orders{Partners: peers(b)})
	checkpoint(t, a.open(t, "run", 0, 1), 1, state(1, shardBytes))
	assert.Contains(t, a.skip(t).Detail, "node b has no room in disk")
}

// An owner that cannot sync, and has no other memory, keeps its copy in its rank's buffer until two others hold the bundle.
func TestABrokenDiskIsMadeUpForByASecondPartner(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	a, b, c := s.start("a", func(c *Config) { c.Memory = shardBytes * 5 / 4 }), s.start("b"), s.start("c")
	a.breakDisk(t)
	a.Obey(&pb.Orders{Partners: peers(b)})
	checkpoint(t, a.open(t, "run", 0, 1), 1, state(1, shardBytes))
	id := a.sealed(t, 1).Id
	b.until(t, "a synced copy", holds(id, true))
	held := a.Report().Holdings[0]
	assert.True(t, held.InMemory && !held.Synced)

	a.Obey(&pb.Orders{Partners: peers(b, c)})
	c.until(t, "a second copy", holds(id, true))
	a.Obey(&pb.Orders{Partners: peers(b, c), Runs: outcome("run", &pb.Outcome{Seq: 1, Step: 10, Id: 7})})
	a.until(t, "the withdrawal", func(r *pb.Report) bool { return len(r.Holdings) == 0 })
}

func TestAnAttemptThatNoDiskCanTakeIsSkipped(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	a, b := s.start("a"), s.start("b")
	a.breakDisk(t)
	b.breakDisk(t)
	a.Obey(&pb.Orders{Partners: peers(b)})
	checkpoint(t, a.open(t, "run", 0, 1), 1, state(1, shardBytes))
	assert.Regexp(t, "no disk can take.*a: open .*b: .* open ", a.skip(t).Detail)
}

func TestOneRankSpoilsTheAttempt(t *testing.T) {
	t.Parallel()
	why := &snapshot.Skipped{Cause: "void", Detail: "a region was unmapped"}
	for _, c := range []struct {
		cause string
		spoil func(snapshot.Rank)
	}{
		{"void", func(k snapshot.Rank) { k.Skip(1, 10, why) }},
		{"rank", func(k snapshot.Rank) { k.Close(false) }},
		{"rank", func(k snapshot.Rank) { k.Close(true) }},
		{"stalled", func(k snapshot.Rank) { _, _ = k.Begin(t.Context(), request(2, 0)) }},
		{"step", func(k snapshot.Rank) { _, _ = k.Begin(t.Context(), snapshot.Request{Seq: 1, Step: 11}) }},
		{"void", func(k snapshot.Rank) {
			c, err := k.Begin(t.Context(), request(1, 100))
			require.NoError(t, err)
			c.Void(why)
			c.Release()
		}},
	} {
		t.Run(c.cause, func(t *testing.T) {
			t.Parallel()
			a := newSite(t).start("a")
			good, bad := a.open(t, "run", 0, 2), a.open(t, "run", 1, 2)
			checkpoint(t, good, 1, state(1, shardBytes))
			c.spoil(bad)
			skip := a.skip(t)
			assert.Equal(t, c.cause, skip.Cause)
			assert.Contains(t, skip.Detail, "rank 1")
			a.Obey(&pb.Orders{Runs: outcome("run", &pb.Outcome{Seq: 1, Skip: skip})})
			_, err := good.Wait(timeout(t), 1, false)
			assert.Equal(t, &snapshot.Skipped{Cause: skip.Cause, Detail: skip.Detail}, err)
		})
	}
}

func TestALateRankMakesASecondBundle(t *testing.T) {
	t.Parallel()
	a := newSite(t).start("a")
	checkpoint(t, a.open(t, "run", 0, 2), 1, state(1, 100))
	a.sealed(t, 1)
	checkpoint(t, a.open(t, "run", 1, 2), 1, nil)
	attempts := a.Report().Runs[0].Attempts
	require.Len(t, attempts, 2)
	assert.Equal(t, "0", ranks.String(attempts[0].Bundle.Ranks))
	assert.Equal(t, "1", ranks.String(attempts[1].Bundle.Ranks))
}

// An agent that restarts between two ranks' calls knows of the first only when it connects again.
func TestARankThatTurnsUpPastASealedAttemptSkipsIt(t *testing.T) {
	t.Parallel()
	a := newSite(t).start("a")
	checkpoint(t, a.open(t, "run", 0, 2), 1, state(1, 100))
	a.sealed(t, 1)
	_, err := a.runs.Open(snapshot.Hello{Job: "job", Run: "run", Rank: 1, Size: 2, Calls: 1}, func(snapshot.Status) {})
	require.NoError(t, err)
	assert.Equal(t, "stalled", a.skip(t).Cause)
}

// With a cap of 1.25 times the state, the one buffer is reused, but never
// while an attempt is open or a writer may still touch it.
func TestATightCapReusesOneBuffer(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	tight := func(c *Config) { c.Memory = shardBytes * 5 / 4 }
	a, b := s.start("a", tight), s.start("b", tight)
	a.Obey(&pb.Orders{Partners: peers(b)})
	k := a.open(t, "run", 0, 1)
	checkpoint(t, k, 1, state(1, shardBytes))
	id := a.sealed(t, 1).Id
	assert.False(t, b.until(t, "a copy", holds(id, true)).Holdings[0].InMemory)
	_, err := k.Begin(t.Context(), request(2, shardBytes))
	assert.ErrorContains(t, err, "no room in memory")

	required := func(ctx context.Context, seq uint64) (snapshot.Capture, error) {
		r := request(seq, shardBytes)
		r.Required = true
		return k.Begin(ctx, r)
	}
	a.Obey(&pb.Orders{Runs: outcome("run", &pb.Outcome{Seq: 1, Step: 10, Id: 7})})
	stalled, err := required(timeout(t), 3)
	require.NoError(t, err)
	stalled.Void(&snapshot.Skipped{Cause: "stalled"})
	brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = required(brief, 4)
	assert.ErrorContains(t, err, "no room in memory")

	stalled.Release()
	next, err := required(timeout(t), 5)
	require.NoError(t, err)
	assert.Equal(t, stalled.Buffer().ID(), next.Buffer().ID())
	assert.True(t, holds(id, true)(a.Report()))
}

func TestADisklessCopyStaysUntilItIsDropped(t *testing.T) {
	t.Parallel()
	a := newSite(t).start("a", diskless, func(c *Config) { c.Memory = 6<<20 + sizing.Job{State: 1 << 20, Diskless: true}.Aside() })
	k := a.open(t, "run", 0, 1)
	for seq := range uint64(6) {
		r := request(seq+1, 1<<20)
		r.Required = true // it waits until the last copy has left the buffer
		c, err := k.Begin(timeout(t), r)
		require.NoError(t, err)
		fill(c, state(seq, 1<<20))
		a.sealed(t, seq+1)
		a.Obey(&pb.Orders{Runs: outcome("run", &pb.Outcome{Seq: seq + 1, Step: 10 * int64(seq+1), Id: seq + 1})})
	}
	_, err := k.Begin(t.Context(), request(7, 1<<20))
	assert.ErrorContains(t, err, "no room in memory")
	held := a.Report().Holdings
	require.Len(t, held, 6)

	a.Obey(&pb.Orders{Drop: []uint64{held[0].Bundle}})
	assert.Len(t, a.Report().Holdings, 5)
	r := request(8, 1<<20)
	r.Required = true
	_, err = k.Begin(timeout(t), r)
	assert.NoError(t, err)
}

func TestACapThatCanNeverHoldTheState(t *testing.T) {
	t.Parallel()
	for want, change := range map[string]func(*Config){
		"--memory.*one snapshot.*5MiB":          func(c *Config) { c.Memory = 4 << 20 },
		"--disk.*4 checkpoints.*33MiB":          func(c *Config) { c.Disk = 32 << 20 },
		"--memory.*4.2 MiB.*one snapshot.*5MiB": func(c *Config) { c.Diskless, c.Memory = true, 4300<<10 },
	} {
		a := newSite(t).start("a", change)
		_, err := a.open(t, "run", 0, 1).Begin(t.Context(), request(1, shardBytes))
		assert.Equal(t, errcode.NoRoom, errcode.CodeOf(err))
		assert.Regexp(t, want, err)
	}
}

func TestOpenRefuses(t *testing.T) {
	t.Parallel()
	a := newSite(t).start("a")
	a.Obey(&pb.Orders{Job: "job", Size: 2})
	a.open(t, "run", 0, 2)
	gone := a.open(t, "run", 1, 2)
	checkpoint(t, gone, 1, nil)
	gone.Close(true)
	for text, hello := range map[string]snapshot.Hello{
		`not "other"`:       {Job: "other", Run: "new", Size: 2},
		"2 ranks, not 3":    {Job: "job", Run: "new", Size: 3},
		"already open":      {Job: "job", Run: "run", Size: 2},
		"an earlier launch": {Job: "job", Run: "run", Size: 2, Rank: 1},
	} {
		_, err := a.runs.Open(hello, func(snapshot.Status) {})
		assert.ErrorContains(t, err, text)
	}
}

func TestWaitTellsTheLeadersWord(t *testing.T) {
	t.Parallel()
	for want, orders := range map[errcode.Code][]*pb.RunOrders{
		errcode.Unsafe:   outcome("run", &pb.Outcome{Seq: 1, Skip: &pb.Skip{Cause: "unrestored"}}),
		errcode.Lost:     outcome("run", &pb.Outcome{Seq: 1, Step: 10, Id: 7, Gone: true}),
		errcode.Replaced: {{Id: "run", Refused: "replaced"}},
		errcode.Invalid:  outcome("run", &pb.Outcome{Seq: 1, Step: 99, Id: 7, Durable: true}), // of an earlier launch with this ID
	} {
		a := newSite(t).start("a")
		k := a.open(t, "run", 0, 1)
		checkpoint(t, k, 1, nil)
		a.Obey(&pb.Orders{Runs: orders})
		_, err := k.Wait(timeout(t), 1, true)
		assert.Equal(t, want, errcode.CodeOf(err), "%v", err)
	}
}

func TestADiskRemembersOnlyItsOwnStoresBundles(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	a := s.start("a")
	b := saveAndEnd(t, state(1, shardBytes), a, s.start("b"))
	a.stop()

	require.NoError(t, setup.InitAt(t.Context(), filepath.Join(s.dir, "store-other")))
	a = s.start("a", func(c *Config) { c.Store += "-other" })
	assert.Empty(t, a.Report().Holdings)
	a.Obey(&pb.Orders{Drop: []uint64{b.Id}})
	a.stop()

	held := s.start("a").Report().Holdings
	require.Len(t, held, 1)
	assert.Equal(t, []any{b.Id, b.Root, "first", uint64(1), true}, []any{held[0].Bundle, held[0].Root, held[0].Run, held[0].Seq, held[0].Synced})
}

func TestAWaitEndsIfTheLeaderNoLongerKnowsTheCheckpoint(t *testing.T) {
	t.Parallel()
	a := newSite(t).start("a")
	k := a.open(t, "run", 0, 1)
	checkpoint(t, k, 1, nil)
	a.Obey(&pb.Orders{Runs: outcome("run", &pb.Outcome{Seq: 1, Step: 10, Id: 7})})
	a.Obey(&pb.Orders{Runs: []*pb.RunOrders{{Id: "run", Number: 2, SettledSeq: 1}}})
	_, err := k.Wait(timeout(t), 1, true)
	assert.Equal(t, errcode.Lost, errcode.CodeOf(err), "%v", err)
}

func TestASkipKeepsItsReasonWhicheverRankCallsFirst(t *testing.T) {
	t.Parallel()
	for _, first := range []int{0, 1} {
		n := newSite(t).start("a")
		saving, skipping := n.open(t, "run", 0, 2), n.open(t, "run", 1, 2)
		calls := []func(){
			func() {
				if c, err := saving.Begin(t.Context(), request(1, 100)); err == nil {
					fill(c, state(1, 100))
				}
			},
			func() { skipping.Skip(1, 0, &snapshot.Skipped{Cause: "rank", Detail: "no files"}) },
		}
		calls[first]()
		calls[1-first]()
		assert.Contains(t, n.skip(t).Detail, "no files")
	}
}
