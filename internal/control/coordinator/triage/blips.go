package triage

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// A leader that is cut off, or stands still, loses touch with many nodes at once. How many of their sessions end is chance:
// if the link returns just then, it may be one. So the leader counts all that falter, whether or not they go down.

// blips is what shows that the leader itself may have been away.
type blips struct {
	// Had most voters died, this leader would judge nothing more, so it was away. Several domains may also be a row that has failed.
	voters, domains chorus
}

// chorus notices when enough names falter together.
type chorus struct {
	recent map[string]time.Time
	last   time.Time // when enough did
}

func (c *chorus) note(name string, at time.Time, enough int) {
	const together = time.Second
	if c.recent == nil {
		c.recent = map[string]time.Time{}
	}
	maps.DeleteFunc(c.recent, func(_ string, then time.Time) bool { return at.Sub(then) > together })
	if c.recent[name] = at; len(c.recent) < enough {
		return
	}
	if clear(c.recent); at.After(c.last) {
		c.last = at
	}
}

// NoteFalter takes in that the leader lost touch with n, whose agent is not known to have ended.
// It goes by the given time, since a leader that is cut off makes no step.
func (tr *Triage) NoteFalter(n *fleet.Node, at time.Time) {
	const several = 3
	if !tr.fleet.Ours(n) {
		return
	}
	tr.domains.note(n.Domain(), at, several)
	if voters := tr.roles.Voters(); slices.ContainsFunc(voters, func(v *pb.Voter) bool { return v.Name == n.Name() }) {
		tr.voters.note(n.Name(), at, len(voters)/2+1)
	}
}

// wasAway reports whether nodes may still be on their way back to a leader that was away.
func (tr *Triage) wasAway() bool { return tr.term.Since(tr.voters.last) < blipWait }

// mayHaveBeenAway is wasAway on weaker evidence, which is enough to wait for a node but not to excuse it.
func (tr *Triage) mayHaveBeenAway() bool {
	return tr.wasAway() || tr.term.Since(tr.domains.last) < blipWait
}
