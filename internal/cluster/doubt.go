package cluster

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"halyard.example/kedge/internal/pb"
	"halyard.example/kedge/internal/rpc"
)

// doubt ends the session as soon as the voters have replaced a silent leader. The
// session can therefore bear a long silence, and yet follow an election at once.
func (s *session) doubt(ctx context.Context, stop context.CancelCauseFunc, leader string) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.quiet.C:
		}
		heard := s.words.Load()
		silent := func() bool { return s.words.Load() == heard }
		for heard > 0 && silent() && ctx.Err() == nil {
			if next := s.askVoter(ctx, leader, silent); next != "" {
				stop(&turnedAway{redirect: next})
			}
			rpc.Sleep(ctx, electionWait/10)
		}
	}
}

// askVoter returns the leader's successor, if a voter learns of one while the leader is silent.
func (s *session) askVoter(ctx context.Context, leader string, silent func() bool) string {
	s.mu.Lock()
	voters := slices.DeleteFunc(slices.Clone(s.addresses), func(address string) bool { return address == leader })
	s.mu.Unlock()
	if len(voters) == 0 {
		return ""
	}
	conn, err := rpc.Dial(voters[rand.N(len(voters))], s.TLS)
	if err != nil {
		return ""
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, s.electionTime()+electionWait)
	defer cancel()
	for {
		down, err := pb.NewClusterClient(conn).Leader(ctx, &pb.Up{Epoch: s.era.number, Failed: leader})
		if err != nil || !silent() {
			return ""
		} else if down.Redirect != "" && down.Redirect != leader {
			return down.Redirect
		}
	}
}

// mostElectionTime leaves time to save again within 5 s of a leader's silent death.
const mostElectionTime = 3200 * time.Millisecond

// electionTime is how long the voters bear a silent leader. They can be stricter
// than a session, since it takes a majority of them to depose it.
func (m *member) electionTime() time.Duration {
	pace, leeway := m.timing()
	// A node doubts its leader after the same time, which must be well over a heartbeat.
	return max(min(silentBeats*pace+leeway, mostElectionTime), pace*8/5, time.Duration(m.Hello.Settings.GetHeartbeatMs())*3*time.Millisecond)
}
