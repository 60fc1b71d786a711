package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/format/ledger"
)

func TestSkewedClocksMeetAndKeepTheBeatUnderANewLeader(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	start := func(name string, skew time.Duration) *testMember {
		clock := new(tick.Clock)
		clock.Reset(skew)
		return c.start(name, clock)
	}
	// All but the leader are 2 or 50 ms off the wall clock and each other, so none keeps the beat by chance.
	first := start("a", 0)
	<-first.ordered
	others := []*testMember{start("b", 2*time.Millisecond), start("c", 50*time.Millisecond), start("d", -50*time.Millisecond)}
	together := func(members ...*testMember) func() bool {
		return func() bool {
			for _, m := range members {
				if now := time.Now(); time.Duration(m.clock.At(now)-first.clock.At(now)).Abs() > 250*time.Microsecond {
					return false
				}
			}
			return true
		}
	}
	require.Eventually(t, together(others...), time.Minute, 10*time.Millisecond)
	require.Eventually(t, func() bool {
		entry, _ := ledger.Read(t.Context(), c.store)
		lease, _ := ledger.ReadLease(t.Context(), c.store, entry)
		return len(lease.GetAddresses()) == 3
	}, time.Minute, 10*time.Millisecond, "three voters")

	// The first leader's clock runs on untouched, and a newcomer can learn it only from the next.
	first.stop()
	require.Eventually(t, together(append(others, start("e", -2*time.Millisecond))...), time.Minute, 10*time.Millisecond)
}
