package outputs

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// checkNoFilter refuses a process that reads what this one prints, since rows for --output could wait there, and die with the allocation.
// It allows whatever started this one, such as sshd, and tee and cat, which hold nothing back.
func checkNoFilter(pid int, seen map[int]bool) error {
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
			if name := statusOf(reader, "Name"); name != "tee" && name != "cat" && name != "" {
				return errcode.New(errcode.Invalid, "what kedge run prints passes through %q, in which rows for --output could be lost; send it to a file or to tee, and filter that", name)
			}
			if err := checkNoFilter(reader, seen); err != nil {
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
