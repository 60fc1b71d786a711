package watched

import (
	"fmt"
	"strconv"
)

// writerJoined returns the latest that an output's writer can have begun a set. Whatever it wrote after that is of a later step.
// The kernel does not name the writer, but names do where every rank has an output, and they differ only in its number.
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
		exists := func(number string) bool { return t.outputs[path[:at[0]]+number+path[at[1]:]] != nil }
		each := len(began) > 1
		for rank := range began {
			if each = each && (exists(strconv.Itoa(rank)) || exists(fmt.Sprintf("%0*d", at[1]-at[0], rank))); !each {
				break
			}
		}
		if each {
			return began[own]
		}
	}
	return s.joined
}
