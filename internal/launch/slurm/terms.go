package slurm

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/launch/waits"
)

// doubts returns what the user should know of how the job was submitted, before a fault shows it.
func doubts(ctx context.Context, job standing, r Request) (all []string) {
	several := len(job.hosts) > 1
	needsRequeue := (r.Requeue || several) && !r.Retried // as the guards do
	switch {
	case !job.listed:
		return []string{"Slurm does not list this job, so its time limit is not known yet; --deadline can give one"}
	case !job.batch && r.Requeue:
		all = append(all, "this Slurm job cannot be requeued, since it is no batch job; submit it with sbatch")
	case job.batch && !job.requeueable && needsRequeue:
		all = append(all, "this Slurm job cannot be requeued, so it ends for good at its time limit or with its first node; "+
			"run `scontrol update JobId="+jobID()+" Requeue=1`, and submit the next with --requeue")
	}
	if !several || !job.batch {
		return all
	}
	const cost = "Slurm ends the job when it gives up any one node, spares or not"
	switch has, known := hasNoKill(ctx); {
	case has:
	case known:
		all = append(all, "this Slurm job lacks --no-kill, so "+cost+"; add `#SBATCH --no-kill` to its script")
	case r.Spares > 0 || r.Member:
		all = append(all, "the job's script lacks `#SBATCH --no-kill`. Unless sbatch was given that, which Slurm does not show, "+cost)
	}
	return all
}

var (
	noKillOption = regexp.MustCompile(`^(?:-k|--no-k(?:ill?|i)?)(?:=?(off|no))?$`)
	directive    = regexp.MustCompile(`^#SBATCH\s([^#]*)`)
)

// hasNoKill looks where sbatch does, since the controller never tells. Only accounting keeps the command line, which has the last word.
func hasNoKill(ctx context.Context) (has, known bool) {
	heed := func(words []string) {
		for _, word := range words {
			if match := noKillOption.FindStringSubmatch(word); match != nil {
				has = match[1] == ""
			}
		}
	}
	settings := siteSettings()
	script, found := spooledScript(settings)
	for line := range strings.Lines(script) {
		if match := directive.FindStringSubmatch(line); match != nil {
			heed(strings.Fields(match[1]))
		} else if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			break // and so does sbatch
		}
	}
	if value, set := os.LookupEnv("SBATCH_NO_KILL"); set {
		has = !slices.Contains([]string{"off", "no"}, strings.ToLower(value))
	}
	if strings.Contains(script, linkMark) { // Kedge has submitted it
		return true, true
	} else if !hasAccounting(settings) {
		return has, false
	}
	ctx, cancel := context.WithTimeout(ctx, waits.AskTimeout)
	defer cancel()
	line, err := command(ctx, "sacct", "--noheader", "--parsable2", "--allocations", "--format=SubmitLine", "--jobs="+jobID())
	heed(strings.Fields(line))
	return has, found && err == nil && strings.TrimSpace(line) != ""
}

// spooledScript returns the copy of the job's script that this node runs, which takes no call.
func spooledScript(settings map[string]string) (script string, found bool) {
	host, _ := os.Hostname() // which few sites put in the path
	spool := strings.NewReplacer("%n", os.Getenv("SLURMD_NODENAME"), "%h", host).Replace(cmp.Or(settings["slurmdspooldir"], "/var/spool/slurmd"))
	text, err := vfs.ReadText(fmt.Sprintf("%s/job%05d/slurm_script", spool, envInt("SLURM_JOB_ID")), vfs.MaxSettings)
	return string(text), err == nil
}
