package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/storejob"
	"halyard.example/kedge/internal/format/pb"
)

func TestTheLeaseIsRenewedOftenOnlyWhileANodeMayLookForALeader(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	renewals := func() (count int) {
		s.pass(10 * time.Second)
		s.holds = func(job storejob.Job) bool {
			if is[*storejob.Renew](job) {
				count++
			}
			return false
		}
		s.pass(10 * time.Second)
		return count
	}
	require.EqualValues(t, 2, renewals())
	s.c.Overdue = true
	require.EqualValues(t, 10, renewals())
	s.c.Overdue = false
	s.c.Disconnect(3, s.now)
	require.EqualValues(t, 10, renewals())
	require.False(t, s.c.Step(s.now).Soon, "nothing else wakes the leader")
}

func TestTheLeaderLeavesItsRanksBetweenCheckpoints(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	s.hello.Name = "a"
	voters := []*pb.Voter{{Name: "a", Incarnation: 1}, {Name: "b", Incarnation: 1}}
	s.c.SetVoters(voters)
	replicate := s.capture(s.launch("run1"))
	s.pass(10 * time.Second)
	require.Nil(t, s.heir, "a checkpoint is open")
	replicate()
	s.pass(10 * time.Second)
	require.Len(t, s.c.reporter.List(), 1)
	require.Same(t, voters[1], s.heir)
}

func TestALeaderMayGoWithoutStepsOnlyUntilTheLeaseIsDue(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	run := s.launch("run1")
	s.pass(time.Minute)
	longestIdle := func() (longest time.Duration) {
		for range 10 {
			s.c.storeLog.RenewNow()
			s.pass(time.Second)
			s.now = s.now.Add(-time.Second) // to the moment of that renewal
			longest = max(longest, s.c.Step(s.now).Idle)
			s.now = s.now.Add(time.Second)
		}
		return longest
	}
	require.Equal(t, 4500*time.Millisecond, longestIdle())
	s.c.Overdue = true
	require.Equal(t, 500*time.Millisecond, longestIdle(), "which is less than a heartbeat")
	s.c.Overdue = false
	s.saveOne(run)
	require.Zero(t, longestIdle(), "beside a drain")
}
