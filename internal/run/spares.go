package run

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/supervisor"
	"halyard.example/kedge/internal/launch/waits"
)

// sparesVariable tells a Slurm script's commands about the launch and its idle nodes.
const sparesVariable = "KEDGE_IDLE_NODES"

// sparesFormat has the job, when the launch began, and its idle, used and absent nodes.
const sparesFormat = "%s %d %q %q %q"

// SpareAnswer begins the line that Ask returns.
const SpareAnswer = "kedge-found "

// sparesEnv lists no node if Kedge places the ranks itself.
func (s *site) sparesEnv(p supervisor.Plan) string {
	fold := func(keep func(supervisor.IdleNode) bool) string {
		var hosts []string
		for _, node := range p.Idle {
			if s.shape.Scripted && keep(node) {
				hosts = append(hosts, node.Host)
			}
		}
		return topology.Fold(hosts)
	}
	return fmt.Sprintf(sparesVariable+"="+sparesFormat, os.Getenv("SLURM_JOB_ID"), time.Now().UnixNano(),
		fold(func(supervisor.IdleNode) bool { return true }), fold(func(n supervisor.IdleNode) bool { return n.Used }), fold(func(n supervisor.IdleNode) bool { return n.Absent }))
}

// Spares are the nodes that have no ranks, in the launch that this process is part of.
type Spares struct {
	Began               time.Time // the launch
	hosts, used, absent []string
}

// FindSpares reports whether there are any.
func FindSpares() (s Spares, found bool) {
	var job string
	var began int64
	var folded [3]string
	_, err := fmt.Sscanf(os.Getenv(sparesVariable), sparesFormat, &job, &began, &folded[0], &folded[1], &folded[2])
	for i, hosts := range []*[]string{&s.hosts, &s.used, &s.absent} {
		if err == nil {
			*hosts, err = topology.Expand(folded[i])
		}
	}
	s.Began = time.Unix(0, began)
	return s, err == nil && job == os.Getenv("SLURM_JOB_ID") && len(s.hosts) > 0
}

// Ask runs a command on the spares, and returns the path that one has printed, with its host. It follows
// the rules of lookouts, so it fails if the path may be an earlier launch's, or if a spare that must answer does not.
func (s Spares) Ask(ctx context.Context, argv ...string) (string, error) {
	job, err := slurm.ThisJob()
	if err != nil {
		return "", err
	}
	answers, errs := make([]string, len(s.hosts)), make([]error, len(s.hosts))
	limited, cancel := context.WithTimeout(ctx, lookoutWait)
	defer cancel()
	var asking sync.WaitGroup
	for i, host := range s.hosts { // one whose agent is down may yet run ranks
		asking.Go(func() {
			cmd := job.OwnSrun(limited, "kedge-lookout", []string{host}, argv...)
			cmd.WaitDelay = waits.TermGrace
			out, err := cmd.Output()
			_, path, _ := strings.Cut("\n"+string(out), "\n"+SpareAnswer) // a task prolog may print too
			switch path, _, _ = strings.Cut(path, "\n"); {
			case path != "" && slices.Contains(s.used, host):
				errs[i] = writtenOnUsed(path, host)
			case path != "":
				answers[i] = path + " on " + host
			case err != nil && !slices.Contains(s.absent, host):
				errs[i] = unanswered(host, err)
			}
		})
	}
	asking.Wait()
	if answer := cmp.Or(answers...); answer != "" {
		return answer, nil
	}
	return "", cmp.Or(errs...)
}
