package slurm

import (
	"context"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/launch/ending"
	"halyard.example/kedge/internal/launch/waits"
)

// standing is all that Slurm says of this job. The zero value is for one that it does not list, which is taken to run.
type standing struct {
	listed        bool
	restarts      int
	state, reason string
	requeued      bool // so the job's ID now names its next allocation
	running       bool
	ending        bool // for any reason
	ended         bool // and not by its time limit
	failed        bool // by the death of its script
	killed        bool // which was a signal

	inArray, batch, requeueable bool

	preemptedAt, endsAt    int64 // in Unix seconds, and 0 if Slurm gives none
	submittedAt, startedAt int64
	eligibleAt             int64
	exclusive              string // empty before Slurm 26.05
	command                string // the script's path, and on older releases its arguments
	reservation            string
	excluded               []string
	hosts                  []string // that this allocation still has: none once the job has been requeued
}

// askStanding is the one question about this job. It takes a single call to the controller, where squeue takes two or three.
func askStanding(ctx context.Context) (standing, error) {
	out, err := command(ctx, "scontrol", "--local", "show", "job", jobID())
	if err != nil {
		return standing{}, err
	}
	return standingIn(out, os.Getenv("SLURM_JOB_ID"))
}

var (
	recordStart = regexp.MustCompile(`(?m)^JobId=`)
	recordField = regexp.MustCompile(`(?:^|\s)(\w+)=(\S*)`)
	commandLine = regexp.MustCompile(`(?m)^ +Command=(.*)`)
	// scriptDied matches the reasons that Slurm gives for that. Its shell may outlive its last command by a moment.
	scriptDied = regexp.MustCompile(`^(JobLaunchFailure|RaisedSignal|NonZeroExitCode|OutOfMemory)`)
	// scriptKilled matches an ExitCode with a signal, or with the status that a shell gives for one.
	scriptKilled = regexp.MustCompile(`:[1-9]|^1(29|[3-9]\d):`)
)

// fieldsOf reads one of scontrol's records. The job's name ends the first line, and the user's other text follows all that is needed.
func fieldsOf(record string) map[string]string {
	head, rest, _ := strings.Cut(record, "\n")
	head, _, _ = strings.Cut(head, " JobName=")
	fields := map[string]string{}
	for _, match := range slices.Backward(recordField.FindAllStringSubmatch("JobId="+head+"\n"+rest, -1)) {
		fields[match[1]] = match[2]
	}
	return fields
}

// standingIn finds a job among scontrol's records, which may be those of its other components, or of its array's other tasks.
func standingIn(listing, id string) (s standing, err error) {
	var lists []string
	for _, record := range recordStart.Split(listing, -1)[1:] {
		job := fieldsOf(record)
		if job["JobId"] != id && job["HetJobId"] != id {
			continue
		}
		if !s.listed { // the first component speaks for all
			s = standingOf(job)
			if match := commandLine.FindStringSubmatch(record); match != nil {
				s.command = match[1]
			}
		}
		if end := unixOf(job["EndTime"]); end > 0 && (s.endsAt == 0 || end < s.endsAt) {
			s.endsAt = end
		}
		if list := job["NodeList"]; s.restarts == envInt("SLURM_RESTART_COUNT") && list != "" && list != "(null)" {
			lists = append(lists, list)
		}
	}
	if lists != nil {
		s.hosts, err = topology.Expand(strings.Join(lists, ","))
	}
	return s, err
}

func standingOf(job map[string]string) standing {
	restarts, _ := strconv.Atoi(job["Restarts"])
	ending := job["JobState"] == "COMPLETING" || job["JobState"] == "CANCELLED"
	var excluded []string
	if list := job["ExcNodeList"]; list != "(null)" {
		excluded, _ = topology.Expand(list) // it only saves time
	}
	return standing{
		state: job["JobState"], reason: job["Reason"], reservation: strings.TrimPrefix(job["Reservation"], "(null)"), excluded: excluded,
		submittedAt: unixOf(job["SubmitTime"]), startedAt: unixOf(job["StartTime"]), eligibleAt: unixOf(job["EligibleTime"]), exclusive: job["Exclusive"],
		listed: true, restarts: restarts, requeued: restarts > envInt("SLURM_RESTART_COUNT"),
		running: job["JobState"] == "RUNNING", ending: ending, ended: ending && job["Reason"] != "TimeLimit",
		failed:  ending && scriptDied.MatchString(job["Reason"]),
		killed:  scriptKilled.MatchString(job["ExitCode"]),
		inArray: job["ArrayTaskId"] != "", batch: job["BatchFlag"] != "0", requeueable: job["Requeue"] != "0",
		preemptedAt: unixOf(job["PreemptTime"]),
	}
}

// unixOf gives 0 for a word such as "None" or "Unknown".
func unixOf(text string) int64 {
	unix, _ := strconv.ParseInt(text, 10, 64)
	return unix
}

// word is what an ending goes by. Slurm marks a job as ending before it signals it for a cancel, and has no reason of its own for one.
// A site may have a preempted job cancelled too, at once or at the end that it was granted.
func (s standing) word(granted int64) ending.Standing {
	switch {
	case !s.listed:
		return ending.Unknown
	case s.requeued:
		return ending.Requeued
	case s.state == "TIMEOUT" || s.ending && s.reason == "TimeLimit":
		return ending.TimeLimit
	case s.state == "NODE_FAIL" || s.ending && s.reason == "NodeDown":
		return ending.NodeFailed
	case s.failed:
		return ending.ScriptFailed
	case s.preemptedAt > 0 && (!s.ending || s.endsAt <= s.preemptedAt || granted > 0 && s.endsAt >= granted):
		return ending.Preempted
	case s.ending:
		return ending.Cancelled
	}
	return ending.Running
}

// Standing asks how this job stands, and when it was cancelled, if it was. A nil allocation has not learned of its time limit.
func (a *Allocation) Standing(ctx context.Context, p Patience) (word ending.Standing, cancelled time.Time) {
	ctx, cancel := context.WithTimeout(ctx, p.Limit)
	defer cancel()
	var job standing
	_ = p.insist(ctx, func(ctx context.Context) (err error) { // with no answer, it is not known
		job, err = askStanding(ctx)
		return err
	})
	if word = job.word(a.Tracker().grantedEnd()); word == ending.Cancelled && job.endsAt > 0 {
		cancelled = time.Unix(job.endsAt, 0)
	}
	return word, cancelled
}

// WasRequeued reports whether Slurm says that the job has gone on to another allocation.
func WasRequeued(ctx context.Context) bool {
	job, _ := askStanding(ctx)
	return job.requeued
}

// HostsLeft returns the nodes that this allocation still has: none once the job has been requeued.
func HostsLeft(ctx context.Context) ([]string, error) {
	job, err := askStanding(ctx)
	return job.hosts, err
}

// Answers reports whether this node can reach Slurm's controller.
func Answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
	defer cancel()
	_, err := askStanding(ctx)
	return err == nil
}
