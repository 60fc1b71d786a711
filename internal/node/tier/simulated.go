//go:build faketime

package tier

// Simulate has the pool see this memory in place of the machine's. It comes before any other use.
func (p *Pool) Simulate(m Memory) {
	p.budget.read = func() Memory { return m }
	p.budget.note(0, m)
}
