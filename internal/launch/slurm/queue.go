package slurm

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/launch/turns"
	"halyard.example/kedge/internal/launch/waits"
)

// Newcomer describes this allocation to its chain.
func (c *Chain) Newcomer() turns.Newcomer {
	job := c.self.first
	own := turns.Member{Allocation: allocationName(), Job: os.Getenv("SLURM_JOB_ID"), Nodes: os.Getenv("SLURM_JOB_NODELIST"), Words: c.own.Words, Began: time.Unix(job.startedAt, 0)}
	if job.endsAt > 0 {
		own.End = time.Unix(job.endsAt, 0)
	}
	return turns.Newcomer{Member: own, ByUser: c.isFirst(), Submitted: time.Unix(job.submittedAt+1, 0), // Slurm drops the fractions
		Shares: func(m turns.Member) bool {
			theirs, _ := topology.Expand(m.Nodes) // the hand-over itself refuses a shared node too
			return len(without(theirs, job.hosts)) < len(theirs)
		},
		Repeats: func(m turns.Member) bool { return sameWords(link{Follows: m.Allocation, Words: m.Words}, c.own) },
	}
}

// Cluster names the Slurm whose jobs a chain has.
func Cluster() string { return os.Getenv("SLURM_CLUSTER_NAME") }

// EndOf asks what has become of another allocation, and when. The controller forgets a job after minutes, and accounting then may know.
func EndOf(ctx context.Context, p Patience, allocation string) (turns.Fate, time.Time, error) {
	id, restarts := splitName(allocation)
	listing, err := p.output(ctx, "scontrol", "--local", "show", "job", id)
	if err != nil && !unknownJob.MatchString(err.Error()) {
		return turns.Alive, time.Time{}, err
	}
	job, _ := standingIn(listing, id) // its nodes do not matter
	if !job.listed && hasAccounting(siteSettings()) {
		// Slurm's database is not its controller: the job holds its nodes while that is away, and a site may bar them from it for good.
		limited, cancel := context.WithTimeout(ctx, min(p.Limit, waits.CommandTimeout))
		defer cancel()
		record, _ := Patience{Limit: waits.SlurmEvery, Emit: p.Emit}.output(limited, "sacct", "--noheader", "--parsable2", "--allocations", "--format=JobIDRaw,State,End", "--jobs="+id)
		for line := range strings.Lines(record) {
			if fields := strings.Split(strings.TrimSpace(line), "|"); len(fields) == 3 && fields[0] == id && unixOf(fields[2]) > 0 {
				state, _, _ := strings.Cut(fields[1], " ") // as in "CANCELLED by 1000"
				job = standing{listed: true, restarts: restarts, state: state, endsAt: unixOf(fields[2])}
			}
		}
	}
	if !job.listed {
		return turns.Forgotten, time.Time{}, ctx.Err()
	}
	return job.fate(restarts), time.Unix(job.endsAt, 0), ctx.Err()
}

// fate is that of the job's allocation with so many restarts before it.
func (s standing) fate(restarts int) turns.Fate {
	switch {
	case s.state == "COMPLETING":
		return turns.Alive
	case s.restarts != restarts:
		return turns.Lost
	case s.state == "CANCELLED" && s.preemptedAt == 0:
		return turns.Cancelled
	case slices.Contains([]string{"CANCELLED", "COMPLETED", "FAILED", "NODE_FAIL", "BOOT_FAIL", "TIMEOUT", "DEADLINE", "OUT_OF_MEMORY", "PREEMPTED"}, s.state):
		return turns.Lost
	}
	return turns.Alive
}

// IsQueued reports whether Slurm says that an allocation's job waits for another, or runs.
func IsQueued(ctx context.Context, allocation string) bool {
	id := JobOf(allocation)
	if id == "" {
		return false
	}
	listing, _ := command(ctx, "scontrol", "--local", "show", "job", id)
	job, _ := standingIn(listing, id)
	return job.state == "PENDING" || job.running
}

// Waiting returns those of some jobs that are in the queue, or are on their way in or out of it.
func Waiting(ctx context.Context, p Patience, ids []string) ([]string, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	// squeue fails if it has forgotten the only job that it is asked for.
	out, err := p.output(ctx, "squeue", "--local", "--noheader", "--Format=JobID:", "--jobs="+strings.Join(ids, ",")+","+os.Getenv("SLURM_JOB_ID"))
	return without(ids, without(ids, strings.Fields(out))), err
}

// Cancel ends other jobs of the chain.
func Cancel(ctx context.Context, p Patience, ids ...string) error {
	for _, id := range ids {
		if _, err := strconv.ParseUint(id, 10, 32); err != nil { // they come from a file, and scancel has flags that name many jobs
			return fmt.Errorf("%.40q is not the ID of a job", id)
		}
	}
	_, err := p.output(ctx, "scancel", append([]string{"--quiet"}, ids...)...)
	return err
}

// JobOf returns the ID of an allocation's job.
func JobOf(allocation string) string {
	id, _ := splitName(allocation)
	return id
}

// Welcome lets queued jobs start at once, and on this job's nodes. It only saves time, so each is tried once.
func (c *Chain) Welcome(ctx context.Context, ids []string) { WelcomeTo(ctx, c.self.first.hosts, ids) }

// WelcomeTo is Welcome for a guard, which names the job's nodes.
func WelcomeTo(ctx context.Context, hosts, ids []string) {
	ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
	defer cancel()
	for _, id := range ids {
		listing, _ := command(ctx, "scontrol", "--local", "show", "job", id)
		job, _ := standingIn(listing, id)
		var changes []string
		if job.reason == "BeginTime" && job.startedAt > time.Now().Add(leastDeferral).Unix() { // any sooner is Slurm's own pause after a requeue
			changes = append(changes, "StartTime=now")
		}
		if kept := without(job.excluded, hosts); len(kept) < len(job.excluded) {
			changes = append(changes, "ExcNodeList="+topology.Fold(kept))
		}
		if job.state == "PENDING" && changes != nil {
			_, _ = command(ctx, "scontrol", append([]string{"update", "JobId=" + id}, changes...)...)
		}
	}
}

// leastDeferral is more than the pause that Slurm makes by default before it starts a requeued job.
const leastDeferral = 3 * time.Minute

// Postpone keeps this job, which has been requeued, from starting for a while.
func Postpone(ctx context.Context, while time.Duration) {
	if while > leastDeferral {
		updateRequeued(ctx, startAfter(while))
	}
}

func startAfter(while time.Duration) string {
	return fmt.Sprint("StartTime=now+", int(while.Seconds()))
}

// Defer is Postpone, and also keeps it from the holder's nodes if it has had some of those.
func (c *Chain) Defer(ctx context.Context, while time.Duration, holder turns.Member) {
	if Postpone(ctx, while); c.Newcomer().Shares(holder) {
		updateRequeued(ctx, "ExcNodeList="+strings.Trim(topology.Fold(c.self.first.excluded)+","+holder.Nodes, ","))
	}
}

// updateRequeued tries only briefly, since Slurm is about to kill this process.
func updateRequeued(ctx context.Context, change string) {
	ctx, cancel := context.WithTimeout(ctx, waits.SlurmEvery)
	defer cancel()
	_, _ = Patience{Limit: waits.RetryEvery}.output(ctx, "scontrol", "update", "JobId="+jobID(), change) // it only saves starts
}
