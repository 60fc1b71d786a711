package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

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
		case <-s.suspicious:
		}
		heard := s.words.Load()
		if heard > 0 {
			rpc.Sleep(ctx, s.pace().Hesitation(s.successor.Load() != nil))
		}
		if !s.doubting.Load() {
			continue // a word has come since
		}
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
			case <-time.After(s.pace().Answer()):
			}
		}
		cancel()
		askers.Wait()
		if s.deputy.Load() != nil {
			signal(s.reseated) // the question has used up the link to it
		}
	}
}

// ask waits until a voter names a leader that is at neither address. It signals refused if the voter cannot tell.
func (s *session) ask(ctx context.Context, voter, address, failed string, refused chan struct{}) string {
	for {
		if link, err := s.open(ctx, voter); err == nil {
			stop := context.AfterFunc(ctx, link.Close)
			next := s.question(ctx, link, address, failed)
			if !stop() || next != voter || !s.successor.CompareAndSwap(nil, link) {
				link.Close()
			}
			if next != "" {
				return next
			}
		}
		if signal(refused); !rpc.Sleep(ctx, s.pace().Lag) {
			return ""
		}
	}
}

func (s *session) question(ctx context.Context, link *rpc.Link, address, failed string) string {
	down := &pb.Down{}
	for link.Send(&pb.Up{Epoch: s.era.number, Failed: failed}) == nil && link.Receive(down) == nil && !down.Seatless && !down.Claiming {
		if next := down.Redirect; next != "" && next != address && next != failed {
			return next
		} else if next == address && address != failed {
			// A voter holds the question while it knows no better leader. This answer came at once.
			rpc.Sleep(ctx, s.pace().Lag)
		}
	}
	return ""
}
