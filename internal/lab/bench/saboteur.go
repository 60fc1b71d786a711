package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch"
)

// A killed node returns empty after outage, as a spare. So a few spares serve any number of failures.
const (
	spares = 4
	outage = 2 * time.Second
)

// saboteur kills nodes while the launcher runs the job: those scheduled, each some
// time after a launch's first step, or else at random, whatever the job is doing.
type saboteur struct {
	*wholeJob
	ctx       context.Context
	randomGap time.Duration
	dice      *rand.Rand
	outages   sync.WaitGroup

	mu        sync.Mutex // also guards the report
	scheduled []failure
	armed     bool
	over      bool
	nodes     []string // of the newest launch
	down      map[string]bool
	struck    time.Time // the first fault from which the job has not yet resumed
	savedStep int64
	strikes   int
	fallbacks int
	err       error
}

func newSaboteur(ctx context.Context, j *wholeJob, scheduled []failure, randomGap time.Duration) *saboteur {
	return &saboteur{wholeJob: j, ctx: ctx, scheduled: scheduled, randomGap: randomGap,
		dice: rand.New(rand.NewPCG(j.random.Uint64(), 0)), down: map[string]bool{}}
}

func (s *saboteur) onLaunch(event launch.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if event.Kind == "launch" {
		s.nodes = event.Nodes
		if !s.struck.IsZero() {
			s.report.add("fault to relaunch", Seconds, event.Time.Sub(s.struck).Seconds())
		}
	}
}

func (s *saboteur) onModel(event ocean.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch event.Kind {
	case ocean.Started:
		if event.ID != 0 {
			s.report.add("restore", Seconds, event.Seconds)
		}
		if event.Step < s.savedStep {
			s.fallbacks++
		}
		s.savedStep = event.Step
	case ocean.Saved:
		s.savedStep = event.Step
	case ocean.Stepped:
		if !s.struck.IsZero() && event.Time.After(s.struck) {
			s.report.add("fault to first new step", Seconds, event.Time.Sub(s.struck).Seconds())
			s.struck = time.Time{}
		}
		s.arm()
	case ocean.Finished:
		s.over = true
	}
}

// arm sets the time of the next failure, unless it is set. It needs s.mu.
func (s *saboteur) arm() {
	var next failure
	switch {
	case s.armed:
		return
	case s.randomGap > 0:
		next = failure{time.Duration(s.dice.ExpFloat64() * float64(s.randomGap)), s.dice.IntN(s.ranks())}
	case len(s.scheduled) > 0:
		next, s.scheduled = s.scheduled[0], s.scheduled[1:]
	default:
		return
	}
	s.armed = true
	time.AfterFunc(next.after, func() { s.strike(next.rank) })
}

func (s *saboteur) strike(rank int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.over {
		return
	}
	if s.armed = false; s.randomGap > 0 {
		s.arm()
	}
	victim := s.nodes[rank*len(s.nodes)/s.ranks()]
	if s.down[victim] {
		return
	}
	if s.struck.IsZero() {
		s.struck = time.Now()
	}
	s.down[victim] = true
	s.strikes++
	s.outages.Go(func() {
		err := s.cluster.Wipe(victim)
		time.Sleep(outage)
		err = errors.Join(err, s.cluster.Start(s.ctx, victim))
		s.mu.Lock()
		defer s.mu.Unlock()
		s.down[victim], s.err = false, errors.Join(s.err, err)
	})
}

// retire returns when every node is back.
func (s *saboteur) retire() error {
	s.mu.Lock()
	s.over = true
	s.mu.Unlock()
	s.outages.Wait()
	s.report.add("failures", Count, float64(s.strikes))
	s.report.add("fallbacks to an older checkpoint", Count, float64(s.fallbacks))
	return s.err
}
