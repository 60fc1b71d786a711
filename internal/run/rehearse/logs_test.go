package rehearse

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCause(t *testing.T) {
	const gaveUp = "kedge run: gave up: mpirun ended with exit status 1"
	box := slices.Concat([]string{rule, "mpirun noticed that process rank 1 exited on signal 11"}, slices.Repeat([]string{""}, 20), []string{rule})
	end := slices.Concat(box, []string{gaveUp})

	require.Equal(t, []string{box[1], gaveUp}, cause(end))
	everyRank := slices.Repeat([]string{"STOP ABNORMAL END", "[node-1:4711] [ 0] /lib/libc.so.6(+0x3c050)", "#0  0x7f3a in ???"}, 100)
	require.Equal(t, []string{"no diagnostics", "STOP ABNORMAL END", gaveUp}, cause(slices.Concat([]string{"no diagnostics"}, everyRank, end)))
	require.Contains(t, cause(slices.Concat([]string{rule, "the model's own box", rule}, end)), "the model's own box")

	missing := []string{rule, "mpirun was unable to launch the specified application", "Executable: ./modl", rule, "2 total processes failed to start", gaveUp}
	require.Contains(t, cause(missing), "Executable: ./modl")
}
