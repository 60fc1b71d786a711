package audit

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// smallBytes bounds the variables that may be for process IDs. A long table of indices has any small number.
const smallBytes = 256

// relatives returns the IDs that a rank may have noted: its own, and those of its parent, group and children.
func relatives(rank int) []int {
	var state string
	var parent int
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", rank)) // whatever cannot be read is left out
	_, _ = fmt.Sscan(string(stat[strings.LastIndex(string(stat), ")")+1:]), &state, &parent)
	group, _ := unix.Getpgid(rank)
	all := []int{rank, parent, group}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", rank))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for text := range strings.FieldsSeq(string(children)) {
			child, _ := strconv.Atoi(text)
			all = append(all, child)
		}
	}
	return slices.DeleteFunc(all, func(id int) bool { return id <= 1 || id == os.Getpid() })
}

// namesAny reports whether a value may hold one of those IDs, or its negative, which names a group.
func namesAny(value *io.SectionReader, processes []int) bool {
	if value.Size() > smallBytes {
		return false
	}
	numbers := make([]int32, value.Size()/4)
	_ = binary.Read(io.NewSectionReader(value, 0, value.Size()), binary.NativeEndian, numbers) // putting it back would fail too
	return slices.ContainsFunc(numbers, func(n int32) bool { return slices.Contains(processes, int(max(n, -n))) })
}
