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

// A step's first node says that the controller has killed it. If that node is dead, the others' tasks show it.
var (
	stepCancelled = regexp.MustCompile(`\*\*\* STEP \S+ ON \S+ CANCELLED`)
	stepAborted   = regexp.MustCompile(`srun: Job step aborted`)
	stepUnmade    = regexp.MustCompile(`(?m)^srun: error: (Unable to (confirm allocation|create step)|Socket timed out).*`)
	taskKilled    = regexp.MustCompile(`(?m)srun: error: \S+: tasks? \S+: Killed$`)
)

const bySignal = -1

// firstTaskExit reads srun's messages for the status of the first task that failed.
// srun's own status is the highest, which is that of the tasks that it then ended.
type firstTaskExit struct {
	code    atomic.Int64 // 0 until one has, and bySignal if it has no status
	partial []byte

	aborted   bool        // srun has asked the controller to kill the step
	cancelled atomic.Bool // and a node has heard of that
	unstarted atomic.Bool // the controller did not answer, so there is no step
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
	f.noteCancel(text[:whole])
	if away.Match(stepUnmade.Find(text[:whole])) {
		f.unstarted.Store(true)
	}
	f.partial = bytes.Clone(text[max(whole, len(text)-longestLine):])
	return len(p), nil
}

func (f *firstTaskExit) noteCancel(lines []byte) {
	if stepCancelled.Match(lines) {
		f.cancelled.Store(true)
	}
	if at := stepAborted.FindIndex(lines); at != nil {
		f.aborted, lines = true, lines[at[1]:]
	}
	if f.aborted && taskKilled.Match(lines) {
		f.cancelled.Store(true)
	}
}

// exit describes the first task's failure, if there was one.
func (f *firstTaskExit) exit() (e supervisor.Exit, failed bool) {
	code := int(f.code.Load())
	if code == bySignal {
		return supervisor.Exit{Failure: "a task of srun was ended by a signal", Code: code}, true
	}
	return supervisor.Exit{Failure: fmt.Sprint("a task of srun ended with exit status ", code), Code: code}, code != 0
}

// IsOfTask reports whether a line from one of Kedge's own sruns shows that a task has run.
func IsOfTask(line []byte) bool {
	return bytes.HasPrefix(line, []byte("{")) || bytes.HasPrefix(line, []byte("kedge")) || taskExit.Match(line)
}
