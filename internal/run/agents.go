package run

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rlimit"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/facts"
	"halyard.example/kedge/internal/launch/process"
	"halyard.example/kedge/internal/launch/slurm"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/run/windup"
)

// agentStarter prepares the commands that run argv as the agent of each host.
type agentStarter func(hosts, argv []string) ([]tethered, error)

func (c *Config) shellAgents(hosts, argv []string) ([]tethered, error) {
	var commands []tethered
	for _, host := range hosts {
		cmd, err := c.remote(host, `exec "$@"`, slices.Concat(argv, []string{"--name", host, "--host", host}))
		if err != nil {
			return nil, err
		}
		rope, err := cmd.StdinPipe()
		if err != nil {
			return nil, err
		}
		commands = append(commands, tethered{Cmd: cmd, rope: windup.BeatOn(rope), hosts: []string{host}})
	}
	return commands, nil
}

// agents are the agents that the supervisor started. It starts them again on a
// node that is down, since nobody else would when the node returns.
type agents struct {
	config  *Config
	argv    []string
	prepare agentStarter
	ended   sync.WaitGroup

	mu       sync.Mutex
	running  map[*exec.Cmd]tethered
	revivals map[string]revival
	spares   map[string]*reserve // the hosts that an ensemble has given later
	lost     map[string]bool     // by the last verdict on each host
	stepped  *stepRevivals       // nil unless sruns start them
	stopped  bool
	ran      atomic.Bool // some agent has got as far as to say something
}

type revival struct {
	at   time.Time // zero while the node is up
	wait time.Duration
}

func startAgents(c *Config, hosts, argv []string, prepare agentStarter) (*agents, error) {
	a := &agents{config: c, argv: argv, prepare: prepare, running: map[*exec.Cmd]tethered{}, revivals: map[string]revival{}, spares: map[string]*reserve{}, lost: map[string]bool{}}
	for _, host := range hosts {
		a.revivals[host] = revival{time.Now().Add(waits.JoinWait), waits.FirstRevival}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a, a.start(hosts)
}

// start needs a.mu.
func (a *agents) start(hosts []string) error {
	argv, from := a.argv, a.spares[hosts[0]]
	if from != nil && len(hosts) == 1 {
		argv = append(slices.Clip(argv), "--spare-of", from.ensemble)
	}
	if agent := simulatedAgent.Load(); agent != nil {
		a.simulate(*agent, hosts, argv)
		return nil
	}
	commands, err := a.prepare(hosts, argv)
	if err != nil {
		return err
	}
	for _, t := range commands {
		log, logged := io.Pipe()
		t.Stdout, t.Stderr, t.WaitDelay = logged, logged, waits.TermGrace
		t.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		if err := process.StartUnbranded(t.Cmd); err != nil {
			return errcode.New(errcode.Invalid, "start the agents: %w", err)
		}
		a.running[t.Cmd] = t
		if t.step != nil {
			a.stepped = a.stepped.began(t)
		}
		relayed := make(chan struct{})
		a.ended.Go(func() {
			defer close(relayed)
			a.relay(log, t, from)
		})
		a.ended.Go(func() {
			// The leader sees the agent go. It has said why, unless the Go runtime found no memory.
			if err := t.Wait(); err != nil && t.ProcessState.Exited() {
				for _, limit := range []rlimit.Limit{rlimit.AddressSpace, rlimit.Data} {
					if _, set := limit.Value(); set {
						fmt.Fprintf(logged, "an agent has failed, where %v\n", limit)
					}
				}
			}
			logged.Close()
			<-relayed
			a.mu.Lock()
			defer a.mu.Unlock()
			delete(a.running, t.Cmd)
		})
	}
	return nil
}

// relay shows the agents' errors, and whatever is not a line of their log.
func (a *agents) relay(log io.Reader, t tethered, from *reserve) {
	lines := bufio.NewReader(log)
	for {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		// A full disk under the log is no reason to end the job.
		_, _ = a.config.AgentLog.Write(line)
		if t.step.Overhear(line); t.step == nil || slurm.IsOfTask(line) {
			a.ran.Store(true)
		}
		var entry struct {
			Level       string
			BriefingKey string `json:"briefing_key"`
		}
		if json.Unmarshal(line, &entry) != nil || entry.Level == "ERROR" {
			fmt.Fprintf(a.config.Log, "agents: %s", line)
		} else if entry.BriefingKey != "" && from != nil {
			go from.brief(t.rope, entry.BriefingKey) // the shell may be frozen
		}
	}
}

// revive starts an agent on each host that has been down for a while, at growing intervals.
func (a *agents) revive(status *pb.Status, now time.Time) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	// With no leader to say who is down, only a host with no command at all is known to be.
	busy := map[string]bool{}
	for _, t := range a.running {
		// A command for many hosts lives on when the agent of one has died.
		if len(t.hosts) == 1 || status == nil {
			for _, host := range t.hosts {
				busy[host] = true
			}
		}
	}
	nodes := facts.ByName(status)
	var due []string
	for host, r := range a.revivals {
		if n := nodes[host]; n != nil {
			a.lost[host] = !n.Up && n.Verdict == pb.NodeStatus_LOST
		}
		switch {
		case nodes[host].GetUp():
			a.revivals[host] = revival{wait: waits.FirstRevival}
			a.stepped.joined(nodes[host].Hello, now)
		case status == nil && busy[host]: // it may be up
		case r.at.IsZero(): // from now, since the last poll may be long past
			a.revivals[host] = revival{now.Add(waits.FirstRevival), waits.FirstRevival}
		case now.After(r.at) && !busy[host] && a.stepped.mayTry(host, a.running, now):
			a.revivals[host] = revival{now.Add(r.wait), min(2*r.wait, waits.LastRevival)}
			due = append(due, host)
		}
	}
	if a.stepped != nil {
		a.reviveInSteps(due, now)
	} else {
		a.startEach(slices.Collect(slices.Chunk(due, 1)))
	}
}

// startEach needs a.mu.
func (a *agents) startEach(groups [][]string) {
	for _, hosts := range groups {
		if err := a.start(hosts); err != nil {
			fmt.Fprintln(a.config.Log, "agents:", err)
		}
	}
}

// starting reports whether the agents may yet form a cluster.
func (a *agents) starting() bool {
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.running) > 0
}

// gone reports whether agents were started, and all have exited.
func (a *agents) gone() bool { return a != nil && !a.starting() }

// explain gives the next step after err, the failure to find a cluster.
func (a *agents) explain(err error) error {
	if a.awaitStep() {
		return errNoStep
	} else if a != nil {
		return errcode.New(errcode.NoAgent, "every agent has exited; their messages are above, and --agent passes them flags")
	}
	return fmt.Errorf("%w; to have kedge run start agents, run it in a Slurm job or give --hosts", err)
}

func (a *agents) stop() {
	if a == nil {
		return
	}
	each := func(do func(tethered)) {
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, t := range a.running {
			do(t)
		}
	}
	a.mu.Lock()
	a.stopped = true
	a.mu.Unlock()
	each(func(t tethered) {
		// The shell to a silent host would hold the whole allocation for the grace.
		if t.rope.Close(); len(t.hosts) == 1 && t.step == nil && a.lost[t.hosts[0]] {
			_ = t.Process.Signal(syscall.SIGTERM)
		}
	})
	term := time.AfterFunc(waits.AgentGrace, func() { each(func(t tethered) { _ = t.Process.Signal(syscall.SIGTERM) }) })
	defer term.Stop()
	kill := time.AfterFunc(waits.AgentGrace+waits.TermGrace, func() { each(func(t tethered) { _ = t.Process.Kill() }) })
	defer kill.Stop()
	a.ended.Wait()
}
