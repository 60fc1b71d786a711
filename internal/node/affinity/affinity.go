// Package affinity reads and sets the cores that a process's threads may use.
package affinity

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Cores are core numbers, in ascending order.
type Cores []int

// Of returns every core that some thread of a process may use.
func Of(pid int) (Cores, error) {
	var cores Cores
	err := eachThread(pid, func(thread int) error {
		cores = append(cores, OfThread(thread)...)
		return nil
	})
	return Union(cores), err
}

// Union returns the cores that are in any of the lists.
func Union(lists ...Cores) Cores {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

// Has reports whether the core is one of c.
func (c Cores) Has(core int) bool {
	_, found := slices.BinarySearch(c, core)
	return found
}

// Without returns the cores of c that are not in taken.
func (c Cores) Without(taken Cores) Cores { return slices.DeleteFunc(slices.Clone(c), taken.Has) }

// String names every core, with commas between.
func (c Cores) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]int(c)), "[]"), " ", ",")
}

// Spans is a short form for people, such as "0-3,8".
func (c Cores) Spans() string {
	var spans []string
	for len(c) > 0 {
		last := 0
		for last+1 < len(c) && c[last+1] == c[last]+1 {
			last++
		}
		span := strconv.Itoa(c[0])
		if last > 0 {
			span += "-" + strconv.Itoa(c[last])
		}
		spans, c = append(spans, span), c[last+1:]
	}
	return strings.Join(spans, ",")
}

// Confine moves every thread of this process to c. New threads and children follow.
func (c Cores) Confine() error {
	mask := c.Mask()
	if err := everyOwnThread(func(thread int) error { return unix.SchedSetaffinity(thread, &mask.set) }); err != nil {
		return fmt.Errorf("move to cores %v: %w", c, err)
	}
	return nil
}

// everyOwnThread goes on until a pass finds no new thread, since one that is not yet changed may start another.
func everyOwnThread(change func(thread int) error) error {
	changed := map[int]bool{}
	for before := -1; before < len(changed); {
		before = len(changed)
		err := eachThread(os.Getpid(), func(thread int) error {
			changed[thread] = true
			return change(thread)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// eachThread leaves out the threads that end meanwhile.
func eachThread(pid int, visit func(thread int) error) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, entry := range threads {
		thread, _ := strconv.Atoi(entry.Name())
		if err := visit(thread); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return err
}
