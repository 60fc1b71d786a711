package slurm

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each time that scontrol is run, it gives the next of some answers.
func TestAJobIsRequeuedOnceAndOnlyByItsOwnAllocation(t *testing.T) {
	const away, running, done = "! Unable to contact slurm controller", "1 RUNNING N/A 160 None", "requeued"
	for name, c := range map[string]struct {
		answers []string
		fails   bool
	}{
		"the controller returns":        {answers: []string{away, away, running, away, running, done}},
		"the answer was lost":           {answers: []string{running, "! Socket timed out", "2 PENDING N/A 160 BeginTime"}},
		"the next allocation runs":      {answers: []string{"2 RUNNING N/A 160 None"}},
		"the user has cancelled it":     {answers: []string{away, "1 COMPLETING N/A 160 None"}},
		"its time is up":                {answers: []string{"1 COMPLETING N/A 160 TimeLimit", done}},
		"its grace time is over":        {answers: []string{"1 COMPLETING 100 165 None", done}},
		"it was cancelled in its grace": {answers: []string{"1 COMPLETING 100 130 None"}},
		"Slurm does not list it":        {answers: []string{"", done}},
		"it may not be requeued":        {[]string{running, "! Requested operation is presently disabled"}, true},
		"the controller always refuses": {[]string{running, "! denied", running, "! denied", running, "! denied"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			t.Chdir(dir)
			require.NoError(t, os.WriteFile("answers", []byte(strings.Join(append(c.answers, "unasked"), "\n")+"\n"), 0o600))
			require.NoError(t, os.WriteFile("scontrol", []byte(`#!/bin/sh
read -r a <answers; sed -i 1d answers; set -- $a
case $a in [0-9]*) printf 'JobId=7 JobName=x\n JobState=%s Reason=%s Restarts=%s EndTime=%s PreemptTime=%s\n' $2 $5 $1 $4 $3 ;; *) echo "$a" ;; esac
[ "${a#!}" = "$a" ]
`), 0o700))
			t.Setenv("SLURM_JOB_ID", "7")
			t.Setenv("PATH", dir+string(filepath.ListSeparator)+os.Getenv("PATH"))
			t.Setenv("SLURM_RESTART_COUNT", "1")
			err := requeueWith(t.Context(), 160, Patience{Limit: time.Hour, pause: time.Nanosecond}, 0)
			require.Equal(t, c.fails, err != nil && !errors.Is(err, ErrCancelled), err)
			left, err := os.ReadFile("answers")
			require.NoError(t, err)
			require.Equal(t, "unasked\n", string(left))
		})
	}
}

func TestAPauseIsSetByTheProcessThatRequeues(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	require.NoError(t, os.WriteFile("scontrol", []byte("#!/bin/sh\n{ echo started; cat; } >>calls\n"), 0o700))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	t.Setenv("SLURM_JOB_ID", "7")
	require.NoError(t, requeue(t.Context(), 5*time.Minute))
	calls, err := os.ReadFile("calls")
	require.NoError(t, err)
	require.Equal(t, "started\nrequeue 7\nupdate JobId=7 StartTime=now+300\n", string(calls))
}
