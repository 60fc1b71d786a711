package script

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/base/topology"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
)

// SparesVariable tells a Slurm script's commands about the launch and its idle nodes.
const SparesVariable = "KEDGE_IDLE_NODES"

// SparesFormat has the job, when the launch began, and its idle, used and absent nodes.
const SparesFormat = "%s %d %q %q %q"

// SpareAnswer begins the line that Ask returns.
const SpareAnswer = "kedge-found "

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
	_, err := fmt.Sscanf(os.Getenv(SparesVariable), SparesFormat, &job, &began, &folded[0], &folded[1], &folded[2])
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
	limited, cancel := context.WithTimeout(ctx, LookoutWait)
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
				errs[i] = WrittenOnUsed(path, host)
			case path != "":
				answers[i] = path + " on " + host
			case err != nil && !slices.Contains(s.absent, host):
				errs[i] = Unanswered(host, err)
			}
		})
	}
	asking.Wait()
	if answer := cmp.Or(answers...); answer != "" {
		return answer, nil
	}
	return "", cmp.Or(errs...)
}

// LookoutWait is how long one save waits for a node that has no ranks. It may have died, and the job must then be launched without it.
const LookoutWait = 20 * time.Second

// Unanswered and WrittenOnUsed fail a launch, but not the job, so they hide their causes' codes.
func Unanswered(node string, why error) error {
	return fmt.Errorf("the spare %s was lost, and may have had a rank's files: %s", node, why.Error())
}

func WrittenOnUsed(path, node string) error {
	return fmt.Errorf("%s was written on %s, by a rank of an earlier launch or because %s", path, node, rankenv.ErrUnplaced.Error())
}
