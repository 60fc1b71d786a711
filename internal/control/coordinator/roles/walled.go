package roles

import (
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/control/coordinator/fleet"
)

// The soundings do not show a firewall for connections, or a domain whose ports for copies are cut. So a node whose copies
// reach none of its partners gets further hedges, until it has tried every domain.

// walled is how far one node has come with that.
type walled struct {
	rounds int       // 0 until its copies have once stood still
	since  time.Time // when the last began
}

// NoteWalled takes in that n's copies reach none of its partners. If that lasts for a round, n tries another domain.
func (ro *Roles) NoteWalled(n *fleet.Node, round time.Duration) {
	if w := &roleOf(n).walled; w.rounds == 0 || ro.term.Since(w.since) >= round {
		w.rounds, w.since, ro.misplaced = w.rounds+1, ro.term.Now(), true
	}
}

// addLastResorts gives each such node two hedges in domains where it has no partner. One is the leader's, since
// the node's session shows that no firewall lies on that way. The other takes turns.
func (ro *Roles) addLastResorts() {
	if !slices.ContainsFunc(ro.fleet.Live(), func(n *fleet.Node) bool { return roleOf(n).walled.rounds > 0 }) {
		return
	}
	takers := map[string][]*fleet.Node{}
	for _, n := range ro.fleet.Live() {
		if !n.DiskTrouble() && !ro.fleet.LosesPackets(n) { // one that is late may only be walled in itself
			takers[n.Domain()] = append(takers[n.Domain()], n)
		}
	}
	domains, given := slices.Sorted(maps.Keys(takers)), 0
	for _, n := range ro.fleet.Live() {
		r := roleOf(n)
		if r.walled.rounds == 0 {
			continue
		}
		add := func(domain string) { r.partners = append(r.partners, takers[domain][given%len(takers[domain])]) }
		isTried := func(domain string) bool {
			return domain == n.Domain() || slices.ContainsFunc(r.partners, func(p *fleet.Node) bool { return p.Domain() == domain })
		}
		if self := ro.fleet.Self(); self != nil && takers[self.Domain()] != nil && !isTried(self.Domain()) {
			add(self.Domain())
		}
		if untried := slices.DeleteFunc(slices.Clone(domains), isTried); len(untried) > 0 {
			add(untried[(given+r.walled.rounds)%len(untried)])
		}
		given++
	}
}
