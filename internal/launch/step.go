package launch

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
)

// Step becomes the srun of a job's script, on the nodes of the launch that has its files in scratch.
func Step(scratch, path string, args []string) error {
	text, err := os.ReadFile(filepath.Join(scratch, hostfileName))
	if err != nil {
		return err
	}
	job, err := allocation()
	if err != nil {
		return err
	}
	launched := strings.Fields(string(text))
	if args, err = keepOrder(args, job, launched, scratch); err != nil {
		return err
	}
	args, hosts, err := placeStep(exporting(args, os.Environ()), job, launched, scratch)
	if err != nil {
		return err
	}
	cmd := exec.Command(path)
	if hosts != nil && len(srun.programs(args)) == 1 && hasOurList(scratch) {
		cmd.Env = append(os.Environ(), stepNodesEnv(job, hosts)...)
	}
	if os.Getenv(scriptFilesVariable) != "" { // the script has opened its files by now
		cmd.Env = append(cmd.Environ(), openFiles())
	}
	return fmt.Errorf("start %s: %w", path, syscall.Exec(path, slices.Concat([]string{"srun"}, args), cmd.Environ()))
}

// hasOurList is false if the script has brought its own file of hosts, or has unset the launch's.
func hasOurList(scratch string) bool {
	return os.Getenv("SLURM_HOSTFILE") == filepath.Join(scratch, hostfileName)
}

// asListed returns p's arguments with the distribution that takes the ranks from a list of hosts.
func (p program) asListed() []string {
	_, bare := p.cut(distributionOptions...)
	bare.options = append([]string{"--distribution=arbitrary"}, bare.options...)
	return arguments([]program{bare})
}

// placeStep places an srun that SLURM_HOSTFILE cannot. launched has each rank's host.
// It also returns the hosts of the step's ranks, unless the srun chooses its own.
func placeStep(args []string, job []component, launched []string, scratch string) (placed, hosts []string, err error) {
	all := srun.programs(args)
	if _, own := srun.placesItself(args); own {
		return args, nil, nil
	}
	plain := len(all) == 1 && len(job) == 1 && all[0].number(nodeOptions...) == 0
	reshaped := plain && hasOurList(scratch) && all[0].hasOwnShape(job[0], launched)
	if plain && !reshaped && len(launched) <= maxListed && all[0].withinNode() == "" {
		// srun follows the list whatever the distribution, but takes the number of tasks from it only for "arbitrary".
		how, _ := all[0].cut(distributionOptions...)
		if cmp.Or(how, os.Getenv("SLURM_DISTRIBUTION")) != "arbitrary" && hasOurList(scratch) {
			args = all[0].asListed()
		}
		return args, launched[:min(len(launched), cmp.Or(srun.rankOption(args), len(launched)))], nil
	}
	if n := srun.rankOption(args); reshaped && n > len(launched) && n == job[0].tasks && len(slices.Compact(slices.Clone(launched))) < len(job[0].hosts) {
		return nil, nil, errcode.New(errcode.Invalid, "srun is told to start %d ranks, which counts the spares' as SLURM_NTASKS does; leave out -n to start the other nodes' %d", n, len(launched))
	}
	if job = slices.Clone(job); reshaped {
		job[0].perNode = 0
	}
	nodes, in, order := slices.Compact(slices.Clone(launched)), componentOf(job), positions(shapeOf(job, nil).names)
	for i := range job {
		c := &job[i]
		c.hosts = slices.DeleteFunc(slices.Clone(nodes), func(host string) bool { return in[host] != i })
		c.tasks = len(slices.DeleteFunc(slices.Clone(launched), func(host string) bool { return in[host] != i }))
	}
	parts, err := divide(args, job, 0)
	if err != nil {
		return nil, nil, err
	}
	if reshaped { // as Slurm would, so that no rank moves if keepOrder leaves a distribution out later
		slices.SortFunc(parts[0].counts, func(a, b int) int { return b - a })
	}
	if len(parts) > 1 || inSlurmsOrder(parts[0]) { // see layout.sortParts
		for _, c := range job {
			slices.SortFunc(c.hosts, func(a, b string) int { return order[a] - order[b] })
		}
	}
	shape := shapeOf(job, parts)
	for slot, n := range shape.counts {
		hosts = append(hosts, slices.Repeat(shape.names[slot:slot+1], n)...)
	}
	dir, err := os.MkdirTemp(scratch, "step-") // steps may run side by side
	if err != nil {
		return nil, nil, err
	}
	placed, err = placeSrun(parts, hosts, len(job), dir)
	return placed, hosts, err
}

// hasOwnShape reports whether p asks for some tasks on each node, which the list would crowd on its first nodes, or for more than that has.
// Any other srun takes the list's first lines, where release 0.3.0 may have left its ranks' files.
func (p program) hasOwnShape(job component, launched []string) bool {
	n, perNode := p.number(rankOptions...), p.number(perNodeOptions...) > 0
	switch relative, _ := p.cut("-r", "--relative"); {
	case relative != "", n == 1, n == len(launched): // srun takes the first with no list of nodes
		return false
	case n == 0:
		return perNode && job.tasks == 0 // the job's number of tasks outweighs it
	}
	return perNode || n > len(launched) || n == len(job.hosts) || n == len(slices.Compact(slices.Clone(launched)))
}
