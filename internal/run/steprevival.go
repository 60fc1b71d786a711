package run

import (
	"errors"
	"math/rand/v2"
	"net"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/waits"
)

// errNoStep has Run begin again, once the controller answers.
var errNoStep = errcode.New(errcode.NoAgent, "Slurm has started no agent; srun's messages are above")

// stepRevivals starts agents again where each try costs two calls to Slurm's controller. It tries only the nodes that are
// known to be alive with no agent, and all of those in one step. A nil one allows every try.
type stepRevivals struct {
	hosts    map[string]*steppedHost
	knocking bool
	pause    time.Duration // after the last turn that started a step
	started  time.Time     // that turn
}

type steppedHost struct {
	address  string    // of its last agent; empty if it has had none
	by       *exec.Cmd // the step that is to start an agent, until one has joined
	known    time.Time // when it was last up, or tried
	failures int       // steps since then
}

func (s *stepRevivals) began(t tethered) *stepRevivals {
	if s == nil {
		s = &stepRevivals{hosts: map[string]*steppedHost{}}
	}
	for _, host := range t.hosts {
		h := s.of(host)
		h.by, h.known, h.failures = t.Cmd, time.Now(), h.failures+1
	}
	return s
}

func (s *stepRevivals) of(host string) *steppedHost {
	if s.hosts[host] == nil {
		s.hosts[host] = new(steppedHost)
	}
	return s.hosts[host]
}

func (s *stepRevivals) joined(agent *pb.Hello, now time.Time) {
	if s != nil {
		*s.of(agent.Name) = steppedHost{address: agent.ControlAddress, known: now}
	}
}

// mayTry holds a host back while its last step may be on its way, and between turns, so that hosts which are due go together.
func (s *stepRevivals) mayTry(host string, running map[*exec.Cmd]tethered, now time.Time) bool {
	if s == nil {
		return true
	}
	_, onItsWay := running[s.of(host).by]
	onItsWay = onItsWay && now.Sub(s.of(host).known) < waits.JoinWait
	return !onItsWay && !s.knocking && now.Sub(s.started) >= s.pause
}

// awaitStep reports whether Slurm has yet to start any agent.
func (a *agents) awaitStep() bool {
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.stepped != nil && !a.ran.Load()
}

// reviveInSteps needs a.mu, and does not wait for the knocks.
func (a *agents) reviveInSteps(due []string, now time.Time) {
	if len(due) == 0 {
		return
	}
	s, addresses := a.stepped, make([]string, len(due))
	for i, host := range due {
		addresses[i] = s.of(host).address
	}
	s.knocking = true
	go func() {
		vacant := knockAt(addresses)
		a.mu.Lock()
		defer a.mu.Unlock()
		var sure, unsure []string
		for i, host := range due {
			h := s.of(host)
			switch _, wanted := a.revivals[host]; {
			case !wanted || a.stopped:
			case vacant[i] && h.failures < 2, h.address == "" && h.failures < 2:
				sure = append(sure, host)
			case vacant[i], h.address == "", now.Sub(h.known) > waits.SilentRevival:
				unsure = append(unsure, host)
			default: // a knock is free, so a node that comes back is soon used
				a.revivals[host] = revival{now.Add(waits.SlurmEvery / 2), a.revivals[host].wait}
			}
		}
		if s.knocking = false; len(sure)+len(unsure) == 0 {
			return
		}
		if s.pause = min(2*s.pause, waits.LastRevival); s.pause == 0 || len(unsure) == 0 {
			s.pause = waits.FirstRevival
		}
		s.started = time.Now()
		a.startEach(a.intoSteps(sure, unsure))
	}()
}

// intoSteps keeps a node that spoils its step from holding the others up for good: those that have failed are dealt to two steps at random.
// An ensemble's spare has flags of its own.
func (a *agents) intoSteps(sure, unsure []string) (groups [][]string) {
	rand.Shuffle(len(unsure), func(i, j int) { unsure[i], unsure[j] = unsure[j], unsure[i] })
	for _, hosts := range [][]string{sure, unsure[:len(unsure)/2], unsure[len(unsure)/2:]} {
		var together []string
		for _, host := range hosts {
			if a.spares[host] != nil {
				groups = append(groups, []string{host})
			} else {
				together = append(together, host)
			}
		}
		if slices.Sort(together); together != nil {
			groups = append(groups, together)
		}
	}
	return groups
}

// knockAt reports of each address whether its host answers that nothing listens there.
func knockAt(addresses []string) []bool {
	const atOnce = 256 // which keeps clear of the limit on open files
	vacant, turns := make([]bool, len(addresses)), make(chan struct{}, atOnce)
	var knocks sync.WaitGroup
	for i, address := range addresses {
		if address == "" {
			continue
		}
		turns <- struct{}{}
		knocks.Go(func() {
			defer func() { <-turns }()
			conn, err := net.DialTimeout("tcp", address, waits.PeekTimeout)
			if vacant[i] = errors.Is(err, syscall.ECONNREFUSED); err == nil {
				conn.Close()
			}
		})
	}
	knocks.Wait()
	return vacant
}
