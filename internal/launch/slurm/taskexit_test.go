package slurm

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheFirstTaskToFailDecidesTheStatus(t *testing.T) {
	for text, want := range map[string]int{
		"n1: task 1: Killed|n0: task 0: Exited with exit code 1":                         bySignal,
		"n1: tasks 2-3: Exited with exit code 42|n0: task 0: Terminated":                 42,
		"Unable to reach n3: task launch|n0: tasks 0,2: Exited with exit code 1":         1,
		"n1: task 1: Segmentation fault (core dumped)|n0: task 0: Exited with exit code": bySignal,
	} {
		var first firstTaskExit
		for line := range strings.SplitSeq(text, "|") {
			fmt.Fprintln(&first, "srun: error:", line)
		}
		e, _ := first.exit()
		require.Equal(t, want, e.Code, text)
	}
}
