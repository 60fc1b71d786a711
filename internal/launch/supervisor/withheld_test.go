package supervisor

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Every scenario that a world plays is played again, once for each status that mattered, with that status
// missed and then given. A status that could not be read must change nothing of what becomes of the job.

// frame is one observation, with the settings that a test may have changed before it.
type frame struct {
	Observation
	config   Config
	shape    Shape
	toTheEnd bool
	eventful bool
	fate     string // after it
}

func decideOnTape(w *world, o Observation) Decision {
	f, before := frame{Observation: o, config: w.Config, shape: w.layout.Shape, toTheEnd: w.pulse.toTheEnd}, w.phase
	d := w.Decide(o)
	f.eventful = o.Status != nil && (w.phase != before || len(d.Events)+len(d.Commands) > 0 || d.Result != nil || o.Exit != nil)
	f.fate = fate(w.supervisor, d.Result)
	if w.tape = append(w.tape, f); len(w.tape) == 1 {
		w.t.(interface{ Cleanup(func()) }).Cleanup(func() { withholdEach(w) })
	}
	return d
}

func fate(s *supervisor, r *Result) string {
	if r == nil {
		return fmt.Sprintf("phase %d after %d launches and %d crashes, on %q, heir %q", s.phase, s.launches, s.crashes, s.layout.slots, s.custody.to)
	}
	return fmt.Sprintf("status %d after %d launches, requeue %t, elsewhere %t", r.Outcome, r.Launches, r.wantsAnother(), r.Place.IsElsewhere())
}

// withholdEach returns how many statuses it has withheld.
func withholdEach(w *world) (withheld int) {
	want := w.tape[len(w.tape)-1].fate
	require.Equal(w.t, want, replay(w.tape, -1), "the test has set a supervisor's inner state, so it cannot be played again")
	for i, f := range w.tape {
		if f.eventful {
			withheld++
			require.Equal(w.t, want, replay(w.tape, i), "with status %d of %d withheld, at %v: %q", i, len(w.tape), f.Now.Sub(start), w.log)
		}
	}
	return withheld
}

func replay(tape []frame, withheld int) string {
	s := newSupervisor(tape[0].config, tape[0].shape, runPrefix+"a", start)
	for i, f := range tape {
		s.Config, s.layout.Shape, s.pulse.toTheEnd = f.config, f.shape, f.toTheEnd
		o := f.Observation
		if i == withheld {
			missed := o
			missed.Status, o.Exit, o.RolledBack, o.Probed, o.HandedOver = nil, nil, nil, nil, nil
			if d := s.Decide(missed); d.Result != nil {
				return fate(s, d.Result)
			}
		}
		if d := s.Decide(o); d.Result != nil {
			return fate(s, d.Result)
		}
	}
	return fate(s, nil)
}

func TestScenariosArePlayedAgainWithEachStatusWithheld(t *testing.T) {
	w := newWorld(t, 3, Config{Spares: 1})
	w.save(1)
	w.crash()
	w.down(0)
	w.pass(time.Second)
	w.sent = append(w.sent, syscall.SIGUSR1)
	w.save(2)
	w.step(&Exit{})
	w.pass(time.Minute)
	w.wantEnd(Stopped, "got a signal")
	require.GreaterOrEqual(t, withholdEach(w), 6)
}
