package run

import (
	"bufio"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"syscall"
	"time"

	"halyard.example/kedge/internal/launch/waits"
)

// Whereabouts is the line that `kedge agent --say-domain` prints.
type Whereabouts struct{ Node, Domain string }

// survey returns the domain that an agent would have on each host that answers. Only the host can tell, since
// it may come from its own settings or from Slurm. Each group of hosts is started together.
func (c *Config) survey(ctx context.Context, start agentStarter, groups ...[]string) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, waits.JoinWait)
	defer cancel()
	argv := slices.Concat([]string{c.Kedge, "agent", "--say-domain"}, c.AgentFlags)
	answers := make(chan Whereabouts)
	var asking sync.WaitGroup
	for _, hosts := range groups {
		commands, _ := start(hosts, argv) // what fails here fails for the agents too, which say why
		for _, t := range commands {
			asking.Go(func() { t.ask(ctx, answers) })
		}
	}
	go func() {
		asking.Wait()
		close(answers)
	}()
	domains := map[string]string{}
	for a := range answers {
		domains[a.Node] = a.Domain
	}
	return domains
}

func (t tethered) ask(ctx context.Context, answers chan<- Whereabouts) {
	t.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	out, err := t.StdoutPipe()
	if err != nil || t.Start() != nil {
		return
	}
	t.rope.Close()
	defer context.AfterFunc(ctx, func() {
		_ = t.Process.Signal(syscall.SIGTERM) // so that an srun ends its step
		time.Sleep(waits.TermGrace)
		_ = t.Process.Kill()
		out.Close()
	})()
	for lines := bufio.NewScanner(out); lines.Scan(); {
		var a Whereabouts
		if json.Unmarshal(lines.Bytes(), &a) == nil && a.Domain != "" { // a prolog or a login may print too
			answers <- a
		}
	}
	_ = t.Wait()
}
