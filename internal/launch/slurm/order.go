package slurm

import (
	"bufio"
	"context"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/launch/waits"
)

// Slurm deals blocks of ranks to a step's nodes in an order of its own. Release 26.05 goes by the switches of topology.conf,
// and yet gives SLURM_JOB_NODELIST in the order of names. So the order is taken from a step, and not from that list.

// orderVariable passes it on to a script's `kedge launch`, if it is not the list's.
const orderVariable = "KEDGE_SLURM_ORDER"

// launching matches what a verbose srun says of each node before it contacts any, so one that is dead has its place too.
var launching = regexp.MustCompile(`launching \S+ on host (\S+), 1 tasks: (\d+)$`)

// learnOrder has ThisJob give the hosts in Slurm's order from now on. It reports whether Slurm has shown that.
func (job Job) learnOrder(ctx context.Context) (known bool) {
	var order []string
	for _, c := range job {
		dealt := job.dealOut(ctx, c.hosts)
		if dealt == nil {
			return false
		}
		order = append(order, dealt...)
	}
	return slices.Equal(order, job.hosts()) || os.Setenv(orderVariable, topology.Fold(order)) == nil
}

// dealOut returns a component's hosts by the task that each gets of an empty step, or nil. It does not wait for the step's end.
func (job Job) dealOut(ctx context.Context, hosts []string) []string {
	if len(hosts) == 1 {
		return hosts
	}
	ctx, cancel := context.WithTimeout(ctx, waits.ProbeTimeout)
	cmd := job.OwnSrun(ctx, "kedge-probe", hosts, "--verbose", "--distribution=block", "true")
	cmd.Args, cmd.Dir = slices.DeleteFunc(cmd.Args, func(arg string) bool { return arg == quiet }), "/"
	said, err := cmd.StderrPipe()
	if err != nil || cmd.Start() != nil {
		cancel()
		return nil
	}
	context.AfterFunc(ctx, func() { said.Close() }) // a site's wrapper may leave a child
	dealt, left, lines := make([]string, len(hosts)), topology.Positions(hosts), bufio.NewReader(said)
	for len(left) > 0 && err == nil {
		var line []byte
		line, _, err = lines.ReadLine()
		if match := launching.FindSubmatch(line); match != nil {
			if task, _ := strconv.Atoi(string(match[2])); task < len(dealt) {
				dealt[task] = string(match[1])
				delete(left, dealt[task])
			}
		}
	}
	go func() {
		defer cancel()
		_, _ = lines.WriteTo(io.Discard)
		_ = cmd.Wait() // it fails if a node is dead
	}()
	if len(left) > 0 || slices.Contains(dealt, "") {
		return nil
	}
	return dealt
}

// inSlurmsOrder sorts a component's hosts, unless what was learnt is another job's and lacks one.
func inSlurmsOrder(hosts []string) {
	learnt, _ := topology.Expand(os.Getenv(orderVariable))
	place := topology.Positions(learnt)
	if !slices.ContainsFunc(hosts, func(host string) bool { _, known := place[host]; return !known }) {
		slices.SortFunc(hosts, func(a, b string) int { return place[a] - place[b] })
	}
}
