package launch

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/launch/topology"
)

// sparesVariable tells a Slurm script's commands the job, when the launch began, and the nodes that have had no ranks.
const sparesVariable = "KEDGE_IDLE_NODES"

// SpareAnswer begins the line that Ask returns.
const SpareAnswer = "kedge-found "

func sparesEnv(p plan) string {
	var hosts []string
	for _, node := range p.idle {
		if !node.used {
			hosts = append(hosts, node.Host)
		}
	}
	return fmt.Sprintf("%s=%s %d %s", sparesVariable, os.Getenv("SLURM_JOB_ID"), time.Now().UnixNano(), topology.Fold(hosts))
}

// Spares are the nodes that have had no ranks, in the launch that this process is part of.
type Spares struct {
	Began time.Time // the launch
	hosts []string
}

// FindSpares reports whether there are any.
func FindSpares() (Spares, bool) {
	var job, folded string
	var began int64
	if _, err := fmt.Sscan(os.Getenv(sparesVariable), &job, &began, &folded); err != nil || job != os.Getenv("SLURM_JOB_ID") {
		return Spares{}, false
	}
	hosts, err := topology.Expand(folded)
	return Spares{time.Unix(0, began), hosts}, err == nil
}

// Ask runs a command on each spare that the leader does not call down, and returns what one of them has printed.
// A spare that fails or is silent has nothing to say, since it may have died.
func (s Spares) Ask(ctx context.Context, argv ...string) (string, error) {
	job, err := allocation()
	if err != nil {
		return "", err
	}
	nodes, answers := byName(peek(ctx, os.Getenv("KEDGE_STORE"))), make([]string, len(s.hosts))
	ctx, cancel := context.WithTimeout(ctx, lookoutWait)
	defer cancel()
	var asking sync.WaitGroup
	for i, host := range s.hosts {
		if n := nodes[host]; n == nil || n.Up {
			asking.Go(func() {
				cmd := (&site{job: job}).ownSrun(ctx, "kedge-lookout", []string{host}, argv...)
				cmd.WaitDelay = termGrace
				out, _ := cmd.Output()
				for line := range strings.Lines(string(out)) { // a task prolog may print too
					if text, is := strings.CutPrefix(line, SpareAnswer); is {
						answers[i] = strings.TrimSpace(text) + " on " + host
					}
				}
			})
		}
	}
	asking.Wait()
	return cmp.Or(answers...), nil
}
