package launch

import (
	"bytes"
	"regexp"
	"strconv"
	"sync/atomic"
)

var taskExit = regexp.MustCompile(`(?m)srun: error: .*: Exited with exit code (\d+)$`)

// firstTaskExit reads srun's messages for the status of the first task that failed.
// srun's own status is the highest, which is that of the tasks that it then ended.
type firstTaskExit struct {
	code    atomic.Int64 // 0 until one has
	partial []byte
}

func (f *firstTaskExit) Write(p []byte) (int, error) {
	const longestLine = 4096
	text := append(f.partial, p...) //nolint:gocritic // partial is replaced below
	whole := bytes.LastIndexByte(text, '\n') + 1
	if match := taskExit.FindSubmatch(text[:whole]); match != nil {
		code, _ := strconv.ParseInt(string(match[1]), 10, 64)
		f.code.CompareAndSwap(0, code)
	}
	f.partial = bytes.Clone(text[max(whole, len(text)-longestLine):])
	return len(p), nil
}
