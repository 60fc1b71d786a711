package history

import (
	"slices"
	"strings"
)

// Grey says that from Call to Return kedge run had a job with Size spares, while the network of the domains in Note was bad.
// To do without any one of them mends the job. If Note is empty, the whole network was as bad.
const Grey Op = "grey"

// mostRelaunches allows one for the node that drops out first, and one for the rest of its domain.
const mostRelaunches = 2

// checkGrey requires that a sick domain is replaced whole if the spares suffice, and that a general slowdown replaces nobody.
func (c *checker) checkGrey() {
	for _, g := range c.events[Grey] {
		var runs []*run // the one that was struck, and those after it
		for _, open := range c.events[Open] {
			if r := c.runs[open.Run]; open.Call <= g.Call {
				runs = []*run{r}
			} else if open.Call < g.end() && !slices.Contains(runs, r) {
				runs = append(runs, r)
			}
		}
		if len(runs) == 0 {
			continue
		}
		sick, first, last := strings.Fields(g.Note), runs[0], runs[len(runs)-1]
		left := func(domain string) bool { return c.nodesIn(last, domain) == 0 }
		replaceable := func(domain string) bool { return c.nodesIn(first, domain) > 0 && c.nodesIn(first, domain) <= g.Size }
		switch relaunches := len(runs) - 1; {
		case len(sick) == 0 && relaunches > 0:
			c.fail(Liveness, g.Call, "relaunches for a network that was slow for all: %d", relaunches)
		case relaunches > mostRelaunches:
			c.fail(Liveness, g.Call, "relaunches for the sickness of %s: %d", g.Note, relaunches)
		case g.Return != 0 && slices.ContainsFunc(sick, replaceable) && !slices.ContainsFunc(sick, left):
			c.fail(Liveness, g.Return, "the job stayed on %s, though it had %d spares", g.Note, g.Size)
		}
	}
}

// nodesIn counts a run's nodes in one domain.
func (c *checker) nodesIn(r *run, domain string) int {
	nodes := map[string]bool{}
	for _, node := range r.nodes {
		if c.domains[node] == domain {
			nodes[node] = true
		}
	}
	return len(nodes)
}
