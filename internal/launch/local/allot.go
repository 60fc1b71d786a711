package local

import "strconv"

// Allot puts nodes that are down into an allocation of their own. Their agents get it, and the flags, when they next start.
func (c *Cluster) Allot(allocation string, nodes []int, flags ...string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range nodes {
		c.layout.Nodes[node].Args = append([]string{"--allocation", allocation, "--nodes", strconv.Itoa(len(nodes))}, flags...)
	}
	return c.save()
}
