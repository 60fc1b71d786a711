package run

import (
	"context"
	"slices"

	"halyard.example/kedge/internal/launch/ensemble"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// shed keeps a member from holding both a spare and the node that this has replaced. It lets go of a node before the ensemble is told.
func (r *reserve) shed(surplus supervisor.Surplus) {
	if r == nil {
		return
	}
	r.site.agents.postpone(surplus.Replaced)
	free := ensemble.Without(surplus.Free, r.borrowed)
	if len(free) == 0 || r.errand != nil { // an errand would deliver them again
		return
	}
	r.spent, r.returning = slices.Concat(r.spent, free), slices.Concat(r.returning, free)
	r.expect(ensemble.Without(r.site.hosts(), free), nil)
	r.site.agents.remove(free)
}

// handBack returns the nodes, once the ensemble's log has them as free.
func (r *reserve) handBack(ctx context.Context, nodes []string) []string {
	ctx, cancel := context.WithTimeout(ctx, waits.PostTimeout)
	defer cancel()
	if len(nodes) == 0 || r.site.member.Return(ctx, nodes) != nil {
		return nil
	}
	return nodes
}

func (r *reserve) noteReturned(nodes []string) {
	if len(nodes) > 0 {
		r.spent, r.returning = ensemble.Without(r.spent, nodes), ensemble.Without(r.returning, nodes)
		r.site.emit(Event{Kind: "spare", Text: "gave " + facts.List(nodes) + " back to the ensemble's spares"})
	}
}

// postpone has revive treat the hosts as if they had only just gone down.
func (a *agents) postpone(hosts []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, host := range hosts {
		if r, known := a.revivals[host]; known {
			a.revivals[host] = revival{wait: r.wait}
		}
	}
}
