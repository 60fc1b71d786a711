package tick

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// network plays heartbeats and their answers between a leader's clock and a node's.
type network struct {
	*rand.Rand
	now          time.Time
	leader, node Clock
	follower     *Follower
}

func newNetwork(seed uint64, skew time.Duration, drift float64) *network {
	n := &network{Rand: rand.New(rand.NewPCG(seed, 0)), now: time.Now()}
	n.leader.line.Store(&line{at: n.now, reads: n.now.Add(skew).UnixNano(), drift: drift})
	n.follower = n.node.Follow()
	return n
}

// play returns the worst error just before a heartbeat. Each message takes 20 to 60 us, and waits in a queue of up to the given length.
func (n *network) play(seconds int, down, up time.Duration) (worst time.Duration) {
	delay := func(queue time.Duration) time.Duration {
		return 20*time.Microsecond + time.Duration(n.Int64N(40e3)+n.Int64N(int64(queue)+1))
	}
	for range seconds {
		arrived := n.now.Add(delay(down))
		n.follower.Heard(n.leader.At(n.now), arrived)
		n.follower.Told(arrived, n.leader.At(arrived.Add(delay(up))))
		n.now = n.now.Add(time.Second)
		worst = max(worst, time.Duration(n.node.At(n.now)-n.leader.At(n.now)).Abs())
		n.follower.Adjust(n.now)
	}
	return worst
}

func TestAFollowerKeepsTheBeat(t *testing.T) {
	const ms, near = time.Millisecond, 50 * time.Microsecond
	for seed := range uint64(20) {
		for skew, drift := range map[time.Duration]float64{0: 0, 2 * ms: 100e-6, -50 * ms: -20e-6, 1000 * time.Hour: 1e-6} {
			n := newNetwork(seed, skew, drift)
			n.play(1, 0, 0)
			assert.Less(t, n.play(10, 0, 0), near+time.Duration(4e9*drift).Abs(), "after one heartbeat")
			assert.Less(t, n.play(100, 0, 0), near, "on a calm network")
			assert.Less(t, n.play(30, 20*ms, 0), near, "while a save fills the link one way")
			n.play(memory, 0, 0)
			n.follower = n.node.Follow()
			assert.Less(t, n.play(20, 100*ms, ms), near, "while a new leader is busy")
			assert.Less(t, n.play(memory, 0, 0), 2*near, "under the new leader")

			jumped := *n.leader.line.Load()
			jumped.reads += int64(7 * ms)
			n.leader.line.Store(&jumped)
			n.play(10, 0, 0)
			assert.Less(t, n.play(memory, 0, 0), 2*near, "after a jump")
		}
	}
}

func BenchmarkAdjust(b *testing.B) {
	n := newNetwork(0, 0, 0)
	n.play(memory, 0, 0)
	for b.Loop() {
		n.follower.Adjust(n.now)
	}
}
