package quorum

import "time"

// Resign ends the term with no word to anyone. The seat then keeps silent for long enough that the others elect
// a leader without it, and that Raft takes it for a follower again. The only voter stays.
func (t *Term) Resign() {
	g := t.group
	select {
	case g.inbox <- func() {
		if g.term == t && len(g.storage.conf.Voters) > 1 {
			g.mutedUntil = time.Now().Add(3 * g.config.Patience())
			t.end()
		}
	}:
	case <-t.ctx.Done():
	}
}

func (g *Group) muted() bool {
	return g.term != nil && g.term.ctx.Err() != nil || time.Now().Before(g.mutedUntil)
}
