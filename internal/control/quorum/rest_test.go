package quorum

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// restingGroup returns three voters that are vouched for, the leader first.
func restingGroup(t *testing.T) (*network, []*process) {
	n := &network{ctx: t.Context()}
	voters := []*process{n.add(), n.add(), n.add()}
	n.Lock()
	voters[0].sit(1, Found)
	n.Unlock()
	want(n.leader(t), voters...)
	term := n.leader(t).term
	term.Vouch(true)
	for _, p := range voters {
		p.group.Vouch(term.Number)
	}
	n.leader(t)
	return n, voters
}

func (n *network) sentWithin(d time.Duration) int {
	n.Lock()
	before := n.sent
	n.Unlock()
	time.Sleep(d)
	n.Lock()
	defer n.Unlock()
	return n.sent - before
}

func TestARestingGroupIsSilentUntilAnEntryIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, voters := restingGroup(t)
		require.Zero(t, n.sentWithin(time.Hour))

		voters[2].isolate()
		require.NoError(t, voters[0].term.Commit([]byte{7}))
		n.Lock()
		voters[2].cut = false
		n.Unlock()
		require.Same(t, voters[0], n.leader(t))
		require.Equal(t, []byte{7}, voters[2].Snapshot())
		require.Zero(t, n.sentWithin(time.Hour))
	})
}

func TestOneSeatsDoubtDeposesNobodyAndMostSeatsDoubtDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, voters := restingGroup(t)
		voters[1].group.Vouch(0)
		require.Same(t, voters[0], n.leader(t))

		voters[0].isolate()
		voters[0].term.Vouch(false)
		voters[2].group.Vouch(0)
		require.NotSame(t, voters[0], n.leader(t))
		require.ErrorIs(t, voters[0].term.Commit([]byte{1}), ErrDeposed)
	})
}

func TestALeaderYieldsOnlyToAVoterThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, voters := restingGroup(t)
		term := voters[0].term
		seats := term.Voters()
		voters[seats[1].Incarnation-1].isolate()
		require.NoError(t, term.Yield(seats[1]))
		require.NoError(t, term.Commit([]byte{1}))

		require.ErrorIs(t, term.Yield(seats[2]), ErrDeposed)
		require.Same(t, voters[seats[2].Incarnation-1], n.leader(t))
		require.True(t, n.leader(t).term.Yielded)
	})
}

func TestALeaderKnowsThatItIsOutvotedLongBeforeItStepsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, voters := restingGroup(t)
		leader := voters[0]
		leader.term.Vouch(false)
		voters[1].isolate()
		require.Same(t, leader, n.leader(t))
		require.False(t, leader.outvoted.Load())

		voters[2].isolate()
		time.Sleep(600 * time.Millisecond)
		require.True(t, leader.outvoted.Load())
		require.NoError(t, leader.term.ctx.Err())
		time.Sleep(time.Minute)
		require.True(t, leader.outvoted.Load())

		n.Lock()
		voters[2].cut = false
		n.Unlock()
		voters[2].group.Vouch(0)
		n.leader(t)
		require.False(t, leader.outvoted.Load())
	})
}
