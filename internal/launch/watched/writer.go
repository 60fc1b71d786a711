package watched

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/rankenv"
)

// Ranks reach a step at slightly different times. An output that grows after one rank has begun a set, and before another
// has, gets that step's lines if the late rank writes it. It gets the next step's if its writer has already finished its part.
// The kernel's events do not name the writer.

// writerJoined returns the event up to which whatever was written to an output is sure to belong to a set's step.
// What was written up to likely belongs to it if a late rank is the writer.
func (t *timeline) writerJoined(path string, s *span) (sure, likely int) {
	began := map[int]int{}
	for rank, at := range s.ranks {
		if n, err := strconv.Atoi(rank); err == nil {
			began[n] = at
		}
	}
	if len(began) == 0 {
		return 0, 0
	} else if at := t.namedRankBegan(path, began); at > 0 {
		return at, at
	}
	// Nobody can be at a later step until some rank has written all of its part.
	sure = min(s.joined, slices.Min(slices.Collect(maps.Values(s.left))))
	if at := t.holderBegan(path, s, began); at > 0 {
		return max(at, sure), max(at, sure)
	}
	return sure, s.joined
}

// namedRankBegan knows the writer where every rank has an output, and their names differ only in its number.
func (t *timeline) namedRankBegan(path string, began map[int]int) int {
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
	return 0
}

// holderBegan knows the writer if only one rank has been found with the output open, and each rank of the node has files with its number.
func (t *timeline) holderBegan(path string, s *span, began map[int]int) int {
	numbered := map[int]bool{noRank: true}
	for rank := range s.left {
		if n, err := strconv.Atoi(rank); err == nil {
			numbered[n] = true
		}
	}
	holders := slices.Collect(maps.Keys(t.outputs[path].holders))
	for rank := range t.living {
		if !numbered[rank] {
			return 0
		}
	}
	if len(holders) != 1 {
		return 0
	}
	return began[holders[0]]
}

// noRank is that of a process which no launcher has given one.
const noRank = -1

// byRank sorts processes by the rank that their launcher has given them.
func byRank(processes []string) map[int][]string {
	ranks := map[int][]string{}
	for _, process := range processes {
		environment, _ := os.ReadFile(process + "/environ")
		rank, size, _ := rankenv.From(func(name string) string {
			_, value, _ := strings.Cut("\x00"+string(environment), "\x00"+name+"=")
			value, _, _ = strings.Cut(value, "\x00")
			return value
		})
		if size == 0 {
			rank = noRank
		}
		ranks[rank] = append(ranks[rank], process)
	}
	return ranks
}

// assumedRow is the first of the sets in a row that may be saved with a length that is only likely.
const assumedRow = 3

var lateAssumed = objection{why: "an output grew after one rank had written its part of the set, and before another had begun, so it may have the next step", routine: true}

// mayAssume reports whether an output has grown so often before the last rank began that a late rank is taken for its writer. The sets of
// a program whose writer is always late would otherwise never be saved. A rank that is ahead now and then costs only those sets.
func (s *sets) mayAssume(c *set) bool {
	if !c.assumed {
		c.assumed, s.model.Assumed = true, s.model.Assumed+1
	}
	return s.model.Assumed >= assumedRow || c.last
}
