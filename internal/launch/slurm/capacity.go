package slurm

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
)

var cpuRun = regexp.MustCompile(`(\d+)(?:\(x(\d{1,6})\))?`)

// cpusOf returns each host's CPUs, from a list of Slurm's such as 72(x2),36. It is nil if that is for other hosts.
func cpusOf(hosts []string, list string) map[string]int {
	var all []int
	for _, match := range cpuRun.FindAllStringSubmatch(list, -1) {
		n, _ := strconv.Atoi(match[1])
		nodes, _ := strconv.Atoi(match[2]) // 0 if it is left out
		all = append(all, slices.Repeat([]int{n}, max(nodes, 1))...)
	}
	if len(all) != len(hosts) {
		return nil
	}
	cpus := make(map[string]int, len(hosts))
	for i, host := range hosts {
		cpus[host] = all[i]
	}
	return cpus
}

// taskRoom returns how many tasks fit on each of some hosts, or 0 if that is not known.
func (c component) taskRoom(hosts []string, cpusPerTask int) (room []int) {
	for _, host := range hosts {
		room = append(room, c.cpus[host]/max(cpusPerTask, 1))
	}
	return room
}

// isUniform reports whether the job has as many CPUs on each node of the component, its spares too.
func (c component) isUniform() bool {
	return len(slices.Compact(slices.Sorted(maps.Values(c.cpus)))) <= 1
}

// fit leaves counts alone if each node has room for its ranks, or if all together have too little.
// Otherwise it deals the ranks as Slurm does, to each node with room in turn.
func fit(counts, room []int) []int {
	if len(room) < len(counts) || slices.Contains(room, 0) {
		return counts
	}
	ranks, capacity, crowded := 0, 0, false
	for i, n := range counts {
		ranks, capacity, crowded = ranks+n, capacity+room[i], crowded || n > room[i]
	}
	if !crowded || capacity < ranks {
		return counts
	}
	fitted := make([]int, len(counts))
	for i := 0; ranks > 0; i = (i + 1) % len(fitted) {
		if fitted[i] < room[i] {
			fitted[i], ranks = fitted[i]+1, ranks-1
		}
	}
	return fitted
}
