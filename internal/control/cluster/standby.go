package cluster

import (
	"context"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
)

// standBy keeps a silent link to the voter that would stand first in an election, so that
// a large cluster's handshakes, which would be most of its failover, are done beforehand.
func (s *session) standBy(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.reseated:
		}
		rpc.Sleep(ctx, s.pace().BeforeStandby())
		select {
		case <-ctx.Done():
			return
		case <-s.Clock.After(s.pace().Heartbeat):
		}
		if voter := *s.deputy.Load(); !s.hasLinkTo(voter) && s.prepare(ctx, voter) != nil {
			signal(s.reseated)
		}
	}
}

// noteVoters takes in who votes, the leader first.
func (s *session) noteVoters(voters []string) {
	if last := s.deputy.Load(); len(voters) > 1 && s.pace().StandsBy() && (last == nil || *last != voters[1]) {
		s.deputy.Store(new(voters[1]))
		signal(s.reseated)
	}
}

func (m *member) prepare(ctx context.Context, voter string) error {
	ctx, cancel := context.WithTimeout(ctx, m.pace().Patience())
	defer cancel()
	link, err := rpc.Open(ctx, voter, m.TLS, rpc.Session)
	if err != nil {
		return err
	}
	link.Doze()
	if err := link.Send(&pb.Up{Standby: true}); err != nil {
		link.Close()
		return err
	}
	m.keepLink(link)
	return nil
}

// keepLink closes the link that was kept for the next leader, and keeps this one, which may be nil.
func (m *member) keepLink(link *rpc.Link) {
	if old := m.successor.Swap(link); old != nil {
		old.Close()
	}
}

func (m *member) hasLinkTo(address string) bool {
	link := m.successor.Load()
	return link != nil && link.Address == address
}

// open connects to an agent, unless that was done to stand by, or to ask it.
func (m *member) open(ctx context.Context, address string) (*rpc.Link, error) {
	if link := m.successor.Load(); link != nil && link.Address == address && m.successor.CompareAndSwap(link, nil) {
		return link, nil
	}
	return rpc.Open(ctx, address, m.TLS, rpc.Session)
}
