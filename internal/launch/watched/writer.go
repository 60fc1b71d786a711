package watched

import (
	"fmt"
	"strconv"
)

// writerJoined returns the latest that an output's writer can have begun a set. Whatever it wrote after that is of a later step.
// The kernel does not name the writer, but outputs whose names differ only in the ranks' numbers do.
func (t *timeline) writerJoined(path string, s *span) int {
	began := map[int]int{}
	for rank, at := range s.ranks {
		if n, err := strconv.Atoi(rank); err == nil {
			began[n] = at
		}
	}
	for _, at := range digits.FindAllStringIndex(path, -1) {
		own, err := strconv.Atoi(path[at[0]:at[1]])
		if err != nil || began[own] == 0 {
			continue
		}
		for other := range began {
			for _, number := range []string{strconv.Itoa(other), fmt.Sprintf("%0*d", at[1]-at[0], other)} {
				if other != own && t.outputs[path[:at[0]]+number+path[at[1]:]] != nil {
					return began[own]
				}
			}
		}
	}
	return s.joined
}
