package copies

import (
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
	"halyard.example/kedge/internal/format/pb"
)

// A pared checkpoint lies in the drain's room, where a diskless node has space for one bundle. The partner of a lost node is left with
// two, and the node that has joined the job in its place with none. So that one fetches the lost node's, and inherits it.

// Move is a copy that a node should fetch, so that another can give its own up.
type Move struct {
	Position int
	To       *fleet.Node
}

// IsHome reports whether n should inherit its copy of a bundle, as of the last Survey.
func (c *Copies) IsHome(n *fleet.Node, bundle uint64) bool {
	return c.homeAt[Place{Bundle: bundle, Node: n.Name()}] > 0
}

// homes returns, by bundle, the nodes that are to take over copies of a pared checkpoint.
func (c *Copies) homes(k *pb.Checkpoint) map[uint64]*fleet.Node {
	load, strayed := c.waitingCopies(k)
	if len(strayed) == 0 {
		return nil
	}
	vacant := slices.DeleteFunc(c.newestDrainers(), func(n *fleet.Node) bool { return load[n] > 0 })
	homes := map[uint64]*fleet.Node{}
	assign := func(suits func(*fleet.Node, *pb.Bundle) bool) {
		for _, s := range strayed {
			if homes[s.bundle.Id] != nil || load[s.holder] < 2 {
				continue
			}
			if i := slices.IndexFunc(vacant, func(n *fleet.Node) bool { return suits(n, s.bundle) }); i >= 0 {
				homes[s.bundle.Id] = vacant[i]
				vacant = slices.Delete(vacant, i, i+1)
				load[s.holder]--
			}
		}
	}
	assign(func(n *fleet.Node, b *pb.Bundle) bool { return holds(n, c.Holders(b)) }) // a repair may have brought it there already
	// Both records list their largest bundles first, so each goes to a node with ranks of its size.
	assign(func(*fleet.Node, *pb.Bundle) bool { return true })
	return homes
}

// strayedCopy is the one that stays of a bundle whose drainer has none.
type strayedCopy struct {
	bundle *pb.Bundle
	holder *fleet.Node
}

// waitingCopies counts the copies of a pared checkpoint that stay in each node's memory, and lists those that could move.
func (c *Copies) waitingCopies(k *pb.Checkpoint) (load map[*fleet.Node]int, strayed []strayedCopy) {
	load = map[*fleet.Node]int{}
	for _, b := range k.Record.Bundles {
		for _, h := range c.OwnHolders(b) {
			if h.Inherited {
				load[h.Node]++
			} else if c.lastInMemory(h.Node, k, b) && !c.hasHeir(h, b) {
				load[h.Node]++
				if h.Node.Name() != c.Drainer(k, b) {
					strayed = append(strayed, strayedCopy{b, h.Node})
				}
			}
		}
	}
	return load, strayed
}

// newestDrainers returns the live diskless nodes that keep the drain's room for the job as it runs now.
func (c *Copies) newestDrainers() (nodes []*fleet.Node) {
	newest, seen := c.cat.Checkpoints[len(c.cat.Checkpoints)-1], map[*fleet.Node]bool{}
	for _, b := range newest.Record.Bundles {
		if n := c.fleet.Named(c.Drainer(newest, b)); n != nil && !seen[n] && n.Live() && n.Hello().Diskless && n.TakesCopies() {
			nodes, seen[n] = append(nodes, n), true
		}
	}
	return nodes
}

func holds(n *fleet.Node, copies []Held) bool {
	return slices.ContainsFunc(copies, func(h Held) bool { return h.Node == n })
}

// lookAgainAtPared takes in that the newest checkpoint may be another, and so may their homes.
func (c *Copies) lookAgainAtPared() {
	for id, care := range c.care {
		if care.Pared {
			c.due[id] = true
		}
	}
}
