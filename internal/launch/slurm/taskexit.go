package slurm

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"sync/atomic"

	"halyard.example/kedge/internal/launch/supervisor"
)

var taskExit = regexp.MustCompile(`(?m)srun: error: \S+: tasks? \S+: (?:Exited with exit code (\d+)|.*)$`)

const bySignal = -1

// firstTaskExit reads srun's messages for the status of the first task that failed.
// srun's own status is the highest, which is that of the tasks that it then ended.
type firstTaskExit struct {
	code    atomic.Int64 // 0 until one has, and bySignal if it has no status
	partial []byte
}

func (f *firstTaskExit) Write(p []byte) (int, error) {
	const longestLine = 4096
	text := append(f.partial, p...) //nolint:gocritic // partial is replaced below
	whole := bytes.LastIndexByte(text, '\n') + 1
	if match := taskExit.FindSubmatch(text[:whole]); match != nil {
		code, err := strconv.ParseInt(string(match[1]), 10, 64)
		if err != nil {
			code = bySignal
		}
		f.code.CompareAndSwap(0, code)
	}
	f.partial = bytes.Clone(text[max(whole, len(text)-longestLine):])
	return len(p), nil
}

// exit describes the first task's failure, if there was one.
func (f *firstTaskExit) exit() (e supervisor.Exit, failed bool) {
	code := int(f.code.Load())
	if code == bySignal {
		return supervisor.Exit{Failure: "a task of srun was ended by a signal", Code: code}, true
	}
	return supervisor.Exit{Failure: fmt.Sprint("a task of srun ended with exit status ", code), Code: code}, code != 0
}
