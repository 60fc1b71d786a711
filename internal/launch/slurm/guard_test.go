package slurm

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The guard on n3 hears nothing from n0. Each time that it asks, Slurm gives the
// next of some answers, the last of which ends the guard one way or the other.
func TestSilenceAloneRequeuesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		answers  []string
		requeued bool
	}{
		"the first node is given up at last": {[]string{"1 n[0-3]", "fail", "1 n[0,2-3]", "1 n[2-3]"}, true},
		"the guard's own node is given up":   {[]string{"1 n[0-3]", "fail", "1 n[1-2]"}, false},
		"the job runs again on other nodes":  {[]string{"1 n[0-3]", "2 n[1-4]"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			t.Chdir(dir)
			for file, text := range map[string]string{
				"answers": strings.Join(c.answers, "\n") + "\n",
				"scontrol": `#!/bin/sh
[ "$1" = --local ] || { echo "$@" >>calls; exit; }
read -r restarts hosts <answers; sed -i 1d answers
[ "$restarts" != fail ] && printf 'JobId=7 JobName=x\n Restarts=%s\n NodeList=%s\n' "$restarts" "$hosts"
`,
			} {
				require.NoError(t, os.WriteFile(file, []byte(text), 0o700))
			}
			t.Setenv("PATH", dir+string(filepath.ListSeparator)+os.Getenv("PATH"))
			t.Setenv("SLURM_JOB_ID", "7")
			t.Setenv("SLURM_RESTART_COUNT", "1")
			t.Setenv("SLURMD_NODENAME", "n3")
			guardFor(t.Context(), "n0", listen(strings.NewReader("\n"), nil), time.Millisecond, func(ctx context.Context) error { return requeue(ctx, 0) })

			left, err := os.ReadFile("answers")
			require.NoError(t, err)
			require.Empty(t, string(left))
			calls, _ := os.ReadFile("calls")
			require.Equal(t, map[bool]string{true: "requeue 7\n"}[c.requeued], string(calls))
		})
	}
}

func TestTheLastBeatReleasesAGuard(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, Guard(ctx, "n0", strings.NewReader("\n\n"+lastBeat+"\n"), nil, Duties{}))
	require.NoError(t, ctx.Err())
}
