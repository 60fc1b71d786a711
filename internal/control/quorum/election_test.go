package quorum

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const patience = 1500 * time.Millisecond

// resting returns a leader and two followers in the order of their turns, which keep no time.
func resting(t *testing.T) (leader, first, second *process) {
	n := &network{ctx: t.Context()}
	leader, first, second = n.add(), n.add(), n.add()
	n.Lock()
	leader.sit(1, Found)
	n.Unlock()
	want(n.leader(t), leader, first, second)
	require.Same(t, leader, n.leader(t))
	for _, p := range []*process{first, second} {
		p.group.Vouch(leader.term.Number)
	}
	synctest.Wait()
	return leader, first, second
}

func requireLeads(t *testing.T, p *process) {
	t.Helper()
	address, _ := p.group.Leader()
	require.Equal(t, p.self.Address, address)
}

func TestTheFirstSeatIsElectedThoughItsClockIsATickOut(t *testing.T) {
	for _, lead := range []time.Duration{-patience / electionTicks, patience / electionTicks} {
		synctest.Test(t, func(t *testing.T) {
			leader, first, second := resting(t)
			leader.isolate()
			time.AfterFunc(patience+lead, func() { first.group.Vouch(0) })
			time.AfterFunc(patience, func() { second.group.Vouch(0) })
			time.Sleep(2*patience + patience/4)
			requireLeads(t, first)
		})
	}
}

func TestAFailedRoundIsSoonRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, first, second := resting(t)
		second.isolate()
		require.NoError(t, leader.term.Commit([]byte{1}))
		leader.isolate()
		first.net.Lock()
		second.cut = false
		first.net.Unlock()
		// Only the first can win, and it stands before the second misses the leader.
		first.group.Vouch(0)
		time.Sleep(patience / 4)
		second.group.Vouch(0)
		time.Sleep(patience + patience/4)
		requireLeads(t, first)
	})
}
