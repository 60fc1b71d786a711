package hedging

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/node/tier"
)

const (
	simTick  = 5 * time.Millisecond
	simBytes = 1e9
	simRate  = 1e9 // bytes a second, of a healthy link or disk
)

var errGone = errors.New("gone")

// partner takes bytes at rate, until it has had life of them. Then it fails, or with no failure freezes.
type partner struct {
	*pb.Peer
	rate, life float64
	failure    error
	broken     bool          // its disk
	opening    time.Duration // before it takes the first byte
}

// world is one node's link and disk, and its partners. It plays the leader too.
type world struct {
	now         time.Time
	habits      *Habits
	partners    []*partner
	copies      int
	link, disk  float64
	diskErr     error
	others      float64 // the other nodes' rate, which takes two heartbeats to come; 0 for no heartbeats
	othersBytes float64
	beat        time.Duration // if set, the node looks only so often
}

func newWorld() *world {
	w := &world{now: time.Unix(1e9, 0), habits: NewHabits(), copies: 2, link: 4 * simRate, disk: simRate, othersBytes: simBytes}
	for i := range 6 {
		peer := &pb.Peer{Name: fmt.Sprint("node", i), Domain: fmt.Sprint("rack", i%3)}
		w.partners = append(w.partners, &partner{Peer: peer, rate: simRate, life: math.Inf(1)})
	}
	return w
}

type outcome struct {
	saved  time.Duration // 0 if it never was
	pushes int
	cause  string
	blamed []string
	sent   int64 // by all pushes
}

// save runs one checkpoint to its end, and checks each plan.
func (w *world) save(t *testing.T) (o outcome) {
	v := View{Now: w.now, Copies: w.copies, Total: simBytes, Ready: simBytes, Sealed: true, Held: true, DiskErr: w.diskErr, Beat: w.beat}
	for _, p := range w.partners {
		v.Partners = append(v.Partners, p.Peer)
	}
	rp := New(w.habits, v)
	var running, all []*Push
	for age := time.Duration(0); age < 5*time.Minute; age += simTick {
		if w.others > 0 && age < 2*time.Second {
			w.habits.Compare(0, 0)
		} else if w.others > 0 {
			w.habits.Compare(1/w.others, w.othersBytes)
		}
		plan := Plan{Next: w.beat}
		if w.beat == 0 || age%w.beat == 0 {
			plan = rp.Step(v)
		}
		for _, p := range plan.Slow {
			o.blamed = append(o.blamed, p.Peer.Name)
		}
		all = append(all, plan.Start...)
		running = slices.DeleteFunc(running, func(p *Push) bool { return p.Err != nil || slices.Contains(plan.Cancel, p) })
		for _, p := range plan.Start {
			require.False(t, slices.ContainsFunc(running, func(q *Push) bool { return q.Peer == p.Peer }), "two pushes to one partner")
			running, o.pushes = append(running, p), o.pushes+1
			require.LessOrEqual(t, len(running), w.copies+maxHedges)
		}
		if plan.Next == 0 {
			require.Empty(t, running, "a push outlives its replication")
			require.True(t, v.Saved || v.Skipped)
			w.now = v.Now
			for _, p := range all {
				o.sent += p.Sent
			}
			return o
		}
		v.Now, v.Skipped, o.cause = v.Now.Add(simTick), plan.Cause != "", plan.Cause
		if w.diskErr == nil {
			v.Written = min(simBytes, v.Written+int64(w.disk*simTick.Seconds()))
			v.NodeWritten, v.Synced = v.Written, v.Written == simBytes
		}
		domains, synced := w.move(rp, running, v.Now)
		if !v.Saved && domains >= w.copies-1 && (synced || v.Synced) {
			v.Saved, o.saved = true, age
		}
		// A disk that is frozen, or broken with no partner to make up for it, keeps its copy until the leader drops it.
		v.Held = !v.Saved || age < o.saved+5*time.Second
	}
	require.FailNow(t, "neither saved nor skipped")
	return o
}

// move gives the pushes a tick of the link, and returns the domains that have whole copies.
func (w *world) move(rp *Replication, running []*Push, now time.Time) (domains int, synced bool) {
	sending := 0
	for _, p := range running {
		if !p.Whole {
			sending++
		}
	}
	whole := map[string]bool{}
	for _, p := range running {
		to := w.partners[slices.IndexFunc(w.partners, func(q *partner) bool { return q.Peer == p.Peer })]
		if !p.Whole && now.Sub(p.started) > to.opening {
			p.Sent = int64(min(simBytes, to.life, float64(p.Sent)+min(to.rate, w.link/float64(sending))*simTick.Seconds()))
			if p.Whole = p.Sent == simBytes; p.Whole {
				rp.Delivered(p, now)
			} else if float64(p.Sent) >= to.life {
				p.Err = to.failure
			}
		}
		if p.Whole {
			if whole[p.Peer.Domain], synced = true, synced || !to.broken; to.broken {
				p.SyncErr = errGone
			}
		}
	}
	return len(whole), synced
}

func TestAHealthyClusterSendsEachCopyOnce(t *testing.T) {
	for copies := 2; copies <= 3; copies++ {
		w := newWorld()
		w.copies = copies
		for range 10 {
			o := w.save(t)
			assert.Equal(t, copies-1, o.pushes)
			assert.InDelta(t, time.Second, o.saved, float64(2*simTick))
		}
	}
}

func TestAFirstSaveIsHedgedOnlyIfItIsSlowBesideTheOthers(t *testing.T) {
	const others = simRate / 50
	for rate, pushes := range map[float64]int{others * 2: 1, others: 1, others / 2: 1, others / 10: 2} {
		w := newWorld()
		w.others = others
		for _, p := range w.partners {
			p.rate = others
		}
		w.partners[0].rate = rate
		o := w.save(t)
		assert.Equal(t, pushes, o.pushes)
		if pushes > 1 {
			assert.Less(t, o.saved.Seconds(), 1.3*simBytes/others)
			rate = others
		}
		pace, bytes := w.habits.Compare(0, 0)
		assert.InEpsilon(t, 1/rate, pace, 0.05, "what it tells the others")
		assert.EqualValues(t, simBytes, bytes)
	}
}

func TestASlowLinkOfItsOwnTeachesANodeNotToHedge(t *testing.T) {
	w := newWorld()
	w.save(t)
	w.link = simRate / 20
	for range 5 {
		assert.Less(t, w.save(t).saved, 30*time.Second)
	}
	assert.Equal(t, 1, w.save(t).pushes)
}

func TestAPartnerThatWasOutrunComesLastForAWhile(t *testing.T) {
	w := newWorld()
	w.save(t)
	w.partners[0].rate = simRate / 100
	assert.Equal(t, 2, w.save(t).pushes)
	for range 10 {
		o := w.save(t)
		assert.Equal(t, 1, o.pushes)
		assert.InDelta(t, time.Second, o.saved, float64(2*simTick))
	}
	w.now = w.now.Add(shunFor)
	assert.Equal(t, 2, w.save(t).pushes, "it is tried again")

	w.partners = w.partners[:1]
	assert.Positive(t, w.save(t).saved, "a slow partner is better than none")
}

func TestABundleWaitsInLineAndThenHoldsOthersOnlyWhileItSends(t *testing.T) {
	v := View{Now: time.Unix(1e9, 0), Partners: []*pb.Peer{{Name: "b", Domain: "b"}}, Copies: 2, Total: 100, Ready: 50, Behind: true}
	rp := New(NewHabits(), v)
	plan := rp.Step(v)
	assert.Empty(t, plan.Start)
	assert.True(t, plan.Busy)

	v.Behind = false
	plan = rp.Step(v)
	require.Len(t, plan.Start, 1)
	assert.True(t, plan.Busy)
	push := plan.Start[0]

	push.Sent = 50
	assert.False(t, rp.Step(v).Busy, "the rest is with a rank that may never call")
	v.Ready, v.Sealed = 100, true
	assert.True(t, rp.Step(v).Busy)
	push.Sent = 100
	rp.Delivered(push, v.Now)
	assert.False(t, rp.Step(v).Busy, "the partner's sync does not need the link")
}

func TestASlowPushEndsOnceItsHedgeIsWhole(t *testing.T) {
	v := View{Now: time.Unix(1e9, 0), Partners: []*pb.Peer{{Name: "b", Domain: "b"}, {Name: "c", Domain: "c"}}, Copies: 2, Total: 100, Ready: 100, Sealed: true}
	rp := New(NewHabits(), v)
	first := rp.Step(v).Start[0]
	first.slow = true
	hedge := rp.Step(v).Start[0]
	assert.Empty(t, rp.Step(v).Cancel)
	hedge.Sent, hedge.Whole = 100, true
	assert.Equal(t, []*Push{first}, rp.Step(v).Cancel)
}

func TestAnAttemptThatNobodyCanTakeIsSkippedWithTheCause(t *testing.T) {
	full, broken := newWorld(), newWorld()
	broken.diskErr = errGone
	for i := range full.partners {
		full.partners[i].life, full.partners[i].failure = 0, tier.ErrFull
		broken.partners[i].broken = true
	}
	assert.Equal(t, "partner", full.save(t).cause)
	assert.Equal(t, "disk", broken.save(t).cause)
}

// Up to two partners are slow, freeze, die, fill up or cannot sync, and this node's disk may freeze or break too.
func TestABundleIsSavedSoonWhateverAilsTwoPartners(t *testing.T) {
	for seed := range uint64(300) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWorld()
		w.copies += random.IntN(2)
		for range random.IntN(4) {
			w.save(t)
		}
		for range 2 {
			switch p := w.partners[random.IntN(3)]; random.IntN(5) {
			case 0:
				p.rate /= math.Pow(10, 3*random.Float64())
			case 1:
				p.life = math.Floor(random.Float64() * simBytes)
			case 2:
				p.life, p.failure = math.Floor(random.Float64()*simBytes), errGone
			case 3:
				p.life, p.failure = 0, tier.ErrFull
			case 4:
				p.broken = true
			}
		}
		switch random.IntN(4) {
		case 0:
			w.disk = 0
		case 1:
			w.diskErr = errGone
		}
		o := w.save(t)
		require.Positive(t, o.saved, "seed %d: skipped for %q", seed, o.cause)
		require.Less(t, o.saved, time.Minute, "seed %d", seed)
	}
}
