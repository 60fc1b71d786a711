package slurm

import (
	"regexp"
	"slices"
	"strconv"
)

var cpuRun = regexp.MustCompile(`(\d+)(?:\(x(\d{1,6})\))?`)

// taskRoom returns how many tasks fit on each node, from a list of Slurm's such as 72(x2),36.
func taskRoom(cpus string, cpusPerTask int) (room []int) {
	for _, match := range cpuRun.FindAllStringSubmatch(cpus, -1) {
		n, _ := strconv.Atoi(match[1])
		nodes, _ := strconv.Atoi(match[2]) // 0 if it is left out
		room = append(room, slices.Repeat([]int{n / max(cpusPerTask, 1)}, max(nodes, 1))...)
	}
	return room
}

// fit moves ranks from the nodes that have no room for them to those that have. A job with too little room stays as it is.
func fit(counts, room []int) []int {
	if len(room) < len(counts) || slices.Contains(room[:len(counts)], 0) {
		return counts
	}
	fitted, excess := slices.Clone(counts), 0
	for i := range fitted {
		fitted[i] = min(counts[i], room[i])
		excess += counts[i] - fitted[i]
	}
	for excess > 0 {
		before := excess
		for i := range fitted {
			if excess > 0 && fitted[i] < room[i] {
				fitted[i], excess = fitted[i]+1, excess-1
			}
		}
		if excess == before {
			return counts
		}
	}
	return fitted
}
