package outputs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// plainFilters write only to files that they keep open. A shell or an interpreter may open an output at any time.
var plainFilters = strings.Fields("tee cat grep less more head tail cut tr sort uniq wc ts pv logger gzip bzip2 xz zstd")

// checkNoFilter refuses a process that reads what this one prints, if it has an output open, or may open one for lines that a filter
// before it holds back. Those would die with the allocation. It allows whatever started this one, such as sshd.
func checkNoFilter(pid int, heldBack bool, outputs []string, seen map[int]bool) error {
	seen[pid] = true
	for _, fd := range []int{1, 2} {
		pipe, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, fd))
		if !strings.HasPrefix(pipe, "pipe:") {
			continue
		}
		for _, reader := range readersOf(pipe) {
			if seen[reader] || isAncestor(reader) {
				continue
			}
			name := statusOf(reader, "Name")
			if name != "" && (heldBack && !slices.Contains(plainFilters, name) || holdsAny(reader, outputs)) {
				return errcode.New(errcode.Invalid, "what kedge run prints passes through %q, in which rows for --output could be lost; send it to a file of its own, and filter that", name)
			}
			if err := checkNoFilter(reader, heldBack || name != "tee" && name != "cat", outputs, seen); err != nil {
				return err
			}
		}
	}
	return nil
}

// readersOf returns the processes that have a pipe as their standard input.
func readersOf(pipe string) (pids []int) {
	inputs, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range inputs {
		if input, _ := os.Readlink(process + "/fd/0"); input == pipe {
			pid, _ := strconv.Atoi(filepath.Base(process))
			pids = append(pids, pid)
		}
	}
	return pids
}

func holdsAny(pid int, outputs []string) bool {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	return slices.ContainsFunc(descriptors, func(descriptor string) bool {
		file, _ := os.Readlink(descriptor)
		return slices.Contains(outputs, file)
	})
}

func isAncestor(pid int) bool {
	ancestor := os.Getppid()
	for ancestor > 0 && ancestor != pid {
		ancestor, _ = strconv.Atoi(statusOf(ancestor, "PPid"))
	}
	return ancestor == pid
}

// statusOf returns "" for a process that has gone.
func statusOf(pid int, field string) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	for line := range strings.Lines(string(status)) {
		if value, found := strings.CutPrefix(line, field+":"); found {
			return strings.TrimSpace(value)
		}
	}
	return ""
}
