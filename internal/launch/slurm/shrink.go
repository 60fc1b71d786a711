package slurm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/proc"
	"halyard.example/kedge/internal/base/topology"
)

// Shrinker gives nodes of a running job back. Slurm lets a job's owner do so, unless the site has set disable_job_shrink, or its
// job_submit plugin refuses. It kills the tasks on those nodes, and leaves every step running on the others. See journal/keepers.md.
type Shrinker struct {
	allocation *Allocation
	patience   Patience
}

// Shrinker returns nil for a nil allocation.
func (a *Allocation) Shrinker(p Patience) *Shrinker {
	if a == nil {
		return nil
	}
	return &Shrinker{a, p}
}

// IsTheScript reports whether this process has taken the place of the job's script, so that the job ends with it.
func IsTheScript() bool {
	parent, err := os.ReadFile(fmt.Sprintf("/proc/%d/comm", os.Getppid()))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return os.Getppid() > 1 // a site may hide other users' processes, and a script would be this user's
	}
	return strings.HasPrefix(string(parent), "slurmstepd")
}

// Stays returns the node that Slurm does not take back, which is this one if it is the job's.
func (s *Shrinker) Stays() []string {
	if first := os.Getenv("SLURMD_NODENAME"); s.allocation.job.Has(first) {
		return []string{first}
	}
	return nil
}

// Check says why the job cannot shrink, as far as that can be known. A request to keep every node would be no trial:
// Slurm 22.05 with no accounting takes no further request for a job that it has resized.
func (s *Shrinker) Check(ctx context.Context) error {
	if len(s.allocation.job) > 1 {
		return errors.New("the Slurm job is heterogeneous")
	} else if strings.Contains(strings.ToLower(siteSettings()["schedulerparameters"]), "disable_job_shrink") {
		return errors.New("the site has set disable_job_shrink")
	}
	steps, err := s.patience.output(ctx, "scontrol", "--local", "--all", "--oneliner", "show", "step", os.Getenv("SLURM_JOB_ID"))
	if err != nil {
		return err
	} else if step := foreignStep(steps, startedHere); step != "" {
		return fmt.Errorf("step %s is still running", step)
	}
	return nil
}

// Keep gives back all other nodes.
func (s *Shrinker) Keep(ctx context.Context, hosts []string) error {
	kept := topology.Positions(slices.Concat(hosts, s.Stays()))
	stays := func(host string) bool { _, is := kept[host]; return is }
	err := s.resize(ctx, stays)
	if err == nil {
		s.allocation.tracker.remove(func(host string) bool { return !stays(host) })
	}
	return err
}

// resize asks which nodes the job has at each try, since Slurm refuses a list with one that it has just given up.
func (s *Shrinker) resize(ctx context.Context, stays func(host string) bool) error {
	// scontrol leaves two scripts in its directory, with the variables for later steps.
	dir, err := os.MkdirTemp("", "kedge-resize-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var refused []string
	return s.patience.insist(ctx, func(ctx context.Context) error {
		job, err := askStanding(ctx)
		if err != nil {
			return err
		} else if !job.running || job.requeued { // for a job that waits, the list would become the nodes that it must get
			return final{errors.New("the allocation is ending")}
		}
		hosts := slices.DeleteFunc(slices.Clone(job.hosts), func(host string) bool { return !stays(host) })
		if len(hosts) == len(job.hosts) { // the last try has worked, though its answer was lost
			return nil
		}
		_, err = commandIn(ctx, dir, commandEnv(), "scontrol", "update", "JobId="+jobID(), "NodeList="+topology.Fold(hosts))
		if err == nil || isAway(err) {
			return err
		} else if slices.Equal(hosts, refused) || !invalidNode.MatchString(err.Error()) {
			return final{err}
		}
		refused = hosts
		return err
	})
}

var (
	invalidNode = regexp.MustCompile(`(?i)invalid node name`)
	// numberedStep leaves out the steps that Slurm makes itself, such as the script's.
	numberedStep = regexp.MustCompile(`(?m)^StepId=(\S+\.\d+)\S* .* State=(\S+) .* Name=(.*?) Network=.* SrunHost:Pid=(\S+):(\d+)\b`)
)

// foreignStep returns a step in scontrol's list that giving nodes back could harm, if there is one.
func foreignStep(listing string, origin func(host string, pid int) (ended, child bool)) string {
	for _, match := range numberedStep.FindAllStringSubmatch(listing, -1) {
		pid, _ := strconv.Atoi(match[5])
		ended, child := origin(match[4], pid)
		// A launch with a task on a silent node stays in the list for minutes.
		if own := child && slices.Contains(ownSteps, match[3]); !own && !ended && match[2] == "RUNNING" {
			return match[1]
		}
	}
	return ""
}

// startedHere reports whether an srun of this machine has ended, or is this process's own.
func startedHere(host string, pid int) (ended, child bool) {
	if here, _ := os.Hostname(); topology.ShortHost(host) != topology.ShortHost(here) {
		return false, false
	}
	srun, err := proc.Find(pid)
	return err != nil, err == nil && srun.Parent == os.Getpid()
}
