// Package pbs is all that `kedge run` asks of PBS: the job's hosts, and its end.
package pbs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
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

func parseEnd(answer []byte) (time.Time, error) {
	var all struct {
		Jobs map[string]struct {
			Start json.RawMessage           `json:"stime"`
			Asked struct{ Walltime string } `json:"Resource_List"`
		}
	}
	if err := json.Unmarshal(answer, &all); err != nil {
		return time.Time{}, fmt.Errorf("the answer of qstat: %w", err)
	}
	for _, job := range all.Jobs {
		if job.Asked.Walltime == "" {
			return time.Time{}, nil
		}
		start, undated := parseTime(strings.Trim(string(job.Start), `"`))
		length, err := units.ParseDuration(job.Asked.Walltime)
		if err := errors.Join(undated, err); err != nil {
			return time.Time{}, fmt.Errorf("the answer of qstat: %w", err)
		}
		return start.Add(length), nil
	}
	return time.Time{}, errors.New("qstat does not list this job")
}

// parseTime reads Unix seconds, which qstat gives inside a job, or the date that it gives elsewhere.
func parseTime(text string) (time.Time, error) {
	if unix, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(unix, 0), nil
	}
	return time.Parse(time.ANSIC, text)
}
