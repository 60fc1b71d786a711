package supervisor

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
)

// repairWait is how long the other nodes get to make up for a replaced node's copies, before it is called back.
const repairWait = 5 * time.Minute

// Surplus is what a job that shares its spares with others can do without.
type Surplus struct {
	// Replaced are nodes that are down, and that neither the ranks nor any kept checkpoint needs. Their agents are not started again.
	Replaced []string
	// Free are those of them that the cluster has forgotten, and without which every kept checkpoint has all its copies.
	Free []string
}

// surplus is empty at any doubt, and the nodes are then called back.
func (l *layout) surplus(o Observation, running bool) (surplus Surplus) {
	if o.Nodes == nil || !facts.Tells(o.Status) || o.Status.StoreError != "" || len(l.down(o.Status)) > 0 {
		return surplus
	}
	whole := true
	for _, c := range o.Status.Checkpoints {
		if c.State == pb.StateLost || c.BundlesUnreachable > 0 {
			return surplus
		}
		whole = whole && c.BundlesShort == 0
	}
	nodes, domains := facts.ByName(o.Status), map[string]bool{}
	for _, n := range o.Status.Nodes {
		if n.Up {
			domains[n.Hello.GetDomain()] = true
		}
	}
	for _, name := range o.Nodes {
		n := nodes[name]
		if n == nil || n.Up || !l.used[name] || slices.Contains(l.slots, name) {
			continue
		}
		secondDomain := len(domains) < 2 && !domains[n.Hello.GetDomain()]
		unrepaired := !whole && n.DownForMs > repairWait.Milliseconds()
		if secondDomain || unrepaired {
			continue
		}
		if surplus.Replaced = append(surplus.Replaced, name); whole && n.Forgotten && running {
			surplus.Free = append(surplus.Free, name)
		}
	}
	return surplus
}
