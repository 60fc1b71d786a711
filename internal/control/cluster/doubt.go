package cluster

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	"halyard.example/kedge/internal/control/coordinator"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

// doubt ends the session as soon as the voters name a leader other than the silent agent
// at address. The session can therefore bear a long silence, and yet follow an election at once.
func (s *session) doubt(ctx context.Context, stop context.CancelCauseFunc, address, failed string) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.quiet.C:
		}
		heard := s.words.Load()
		if heard > 0 {
			failed = address
		} else if failed == "" {
			continue // a cluster that is starting is merely slow
		}
		s.mu.Lock()
		voters := slices.DeleteFunc(slices.Clone(s.addresses), func(voter string) bool { return voter == address || voter == failed })
		s.mu.Unlock()

		// The first voter is the likeliest successor. It may be in the leader's rack, so the others follow.
		asking, cancel := context.WithCancel(ctx)
		var askers sync.WaitGroup
		for i := 0; s.words.Load() == heard && ctx.Err() == nil; i++ {
			refused := make(chan struct{}, 1)
			if i < len(voters) {
				askers.Go(func() {
					if next := s.ask(asking, voters[i], address, failed, refused); next != "" && s.words.Load() == heard {
						stop(&turnedAway{redirect: next})
					}
				})
			}
			select {
			case <-ctx.Done():
			case <-refused:
			case <-time.After(s.answerTime()):
			}
		}
		cancel()
		askers.Wait()
	}
}

// ask waits until a voter names a leader that is at neither address. It signals refused if a call fails.
func (s *session) ask(ctx context.Context, voter, address, failed string, refused chan struct{}) string {
	conn, err := rpc.Dial(voter, s.TLS)
	if err != nil {
		return ""
	}
	kept := false
	defer func() {
		if !kept {
			conn.Close()
		}
	}()
	for {
		down, err := rpc.NewClusterClient(conn).Leader(ctx, &pb.Up{Epoch: s.era.number, Failed: failed})
		if err != nil {
			signal(refused)
		}
		next := down.GetRedirect()
		if next != "" && next != address && next != failed {
			kept = next == voter && s.successor.CompareAndSwap(nil, conn)
			return next
		}
		// A voter holds the call while it knows no better leader. Any other answer came at once.
		if pace, _ := s.timing(); (err != nil || next == address && address != failed) && !rpc.Sleep(ctx, pace) {
			return ""
		}
	}
}

// dial connects to an agent, unless that was done to ask it. Handshakes are most of a large cluster's failover.
func (m *member) dial(address string) (*grpc.ClientConn, error) {
	if conn := m.successor.Swap(nil); conn != nil {
		if strings.HasSuffix(conn.Target(), "/"+address) {
			return conn, nil
		}
		conn.Close()
	}
	return rpc.Dial(address, m.TLS)
}

// answerTime is how long an agent may take to answer before another is asked too. In a
// large cluster it is long, or the extra handshakes would make every answer later still.
func (m *member) answerTime() time.Duration {
	pace, _ := m.timing()
	return pace + 3*(pace-coordinator.QuickestHeartbeat)
}

// doubtTime is how long after the leader's last word a node asks the voters. That word may be a heartbeat
// older than the leader's death, and thousands of handshakes must not reach a voter before it has voted.
func (m *member) doubtTime() time.Duration {
	pace, _ := m.timing()
	return m.electionTime() + (pace-coordinator.QuickestHeartbeat)*3/2
}

// mostElectionTime leaves time to save again within 5 s of a leader's silent death.
const mostElectionTime = 3200 * time.Millisecond

// electionTime is how long the voters bear a silent leader. They can be stricter
// than a session, since it takes a majority of them to depose it.
func (m *member) electionTime() time.Duration {
	pace, leeway := m.timing()
	return max(min(silentBeats*pace+leeway, mostElectionTime), time.Duration(m.Hello.Settings.GetHeartbeatMs())*3*time.Millisecond)
}
