package attempts

import (
	"slices"

	"halyard.example/kedge/internal/control/coordinator/fleet"
)

// inRowGivenUp reports whether a piece of a comes from a row that the job is not to outlive just now, though it has nodes outside it.
// Those count even while they are down.
func inRowGivenUp(at *Attempts, a *Attempt) bool {
	judged := map[string]bool{}
	return slices.ContainsFunc(a.pieces, func(p Piece) bool {
		within := p.Node.Hello().Within
		if p.Node.Place().Zone != "" || len(within) == 0 || judged[within[len(within)-1]] {
			return false
		}
		row := within[len(within)-1]
		judged[row] = true
		return slices.ContainsFunc(at.fleet.All(), func(n *fleet.Node) bool { return !n.Outsider() && n.Hello().Incarnation != 0 && !n.In(row) })
	})
}
