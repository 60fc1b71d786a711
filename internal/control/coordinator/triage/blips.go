package triage

import (
	"maps"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
)

// A leader that is cut off, or stands still, loses touch with many nodes at once. How many of their sessions end is chance:
// if the link returns just then, it may be one. So the leader counts all that falter, whether or not they go down.

// blips is what shows that the leader itself may have been away.
type blips struct {
	awayAt  time.Time                 // when it last seemed so
	falters map[*fleet.Node]time.Time // the latest ones since
}

// NoteFalter takes in that the leader lost touch with n, whose agent is not known to have ended.
// It goes by the given time, since a leader that is cut off makes no step.
func (tr *Triage) NoteFalter(n *fleet.Node, at time.Time) {
	const severalDomains, together = 3, time.Second
	if !tr.fleet.Ours(n) {
		return
	}
	if tr.falters == nil {
		tr.falters = map[*fleet.Node]time.Time{}
	}
	maps.DeleteFunc(tr.falters, func(_ *fleet.Node, then time.Time) bool { return at.Sub(then) > together })
	tr.falters[n] = at
	domains, voters := map[string]bool{}, 0
	for other := range tr.falters {
		domains[other.Domain()] = true
	}
	for _, v := range tr.roles.Voters() {
		if _, is := tr.falters[tr.fleet.Named(v.Name)]; is {
			voters++
		}
	}
	// Only the voters tell in a cluster of few domains. Had most of them died, this leader would give no more verdicts.
	if len(domains) >= severalDomains || 2*voters > len(tr.roles.Voters()) {
		if clear(tr.falters); at.After(tr.awayAt) {
			tr.awayAt = at
		}
	}
}
