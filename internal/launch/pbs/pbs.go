// Package pbs is all that `kedge run` asks of PBS: the job's hosts, and its end.
package pbs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"time"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/launch/waits"
)

// NodeFile returns the file that has a line with the host of each of the job's MPI processes, or "" outside PBS.
func NodeFile() string { return os.Getenv("PBS_NODEFILE") }

// JobID returns "" outside PBS.
func JobID() string { return os.Getenv("PBS_JOBID") }

// End asks the server when the job's wall time runs out. It is zero if the job has no limit.
func End(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, waits.ProbeTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, "qstat", "-f", "-F", "json", JobID())
	cmd.Env, cmd.WaitDelay = append(os.Environ(), "TZ=UTC0"), waits.ProbeTimeout // its dates name no zone
	out, err := cmd.Output()
	if err != nil {
		return time.Time{}, fmt.Errorf("%s: %w", cmd, err)
	}
	return parseEnd(out)
}

// Only these are read, since a variable of the job can make the whole answer invalid as JSON.
var (
	listedJob = regexp.MustCompile(`"Jobs"\s*:\s*\{\s*"`)
	startTime = regexp.MustCompile(`"stime"\s*:\s*"?([^",}\n]*)`)
	wallTime  = regexp.MustCompile(`"Resource_List"\s*:\s*\{(?:[^"}]|"[^"]*")*?"walltime"\s*:\s*"?([^",}\n]*)`)
)

func parseEnd(answer []byte) (time.Time, error) {
	started, asked := startTime.FindSubmatch(answer), wallTime.FindSubmatch(answer)
	switch {
	case !listedJob.Match(answer):
		return time.Time{}, errors.New("qstat does not list this job")
	case asked == nil:
		return time.Time{}, nil
	case started == nil:
		return time.Time{}, errors.New("qstat does not say when this job started")
	}
	start, undated := parseTime(string(started[1]))
	length, err := units.ParseDuration(string(asked[1]))
	if err := errors.Join(undated, err); err != nil {
		return time.Time{}, fmt.Errorf("the answer of qstat: %w", err)
	}
	return start.Add(length), nil
}

// parseTime reads Unix seconds, which qstat gives inside a job, or the date that it gives elsewhere.
func parseTime(text string) (time.Time, error) {
	if unix, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(unix, 0), nil
	}
	return time.Parse(time.ANSIC, text)
}
