package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/format/timesheet"
)

// stopwatch times the job from outside. It knows nothing of leaders.
type stopwatch struct {
	w      *world
	began  time.Time
	worked map[*run]time.Duration
	atCall map[*call]time.Duration
}

func (s *stopwatch) pass(d time.Duration) {
	for w, end := s.w, s.w.now.Add(d); w.now.Before(end); {
		if w.step(); len(w.runs) == 0 {
			continue
		}
		r := w.runs[len(w.runs)-1]
		held := slices.ContainsFunc(w.nodes, func(n *node) bool {
			return slices.ContainsFunc(n.parts, func(p *part) bool { return p.run == r && (n.frozen || p.round != nil) })
		})
		if !held && !r.broken {
			if s.worked[r] += tick; s.began.IsZero() {
				s.began = w.now
			}
		}
		for _, c := range r.calls {
			if _, timed := s.atCall[c]; !timed {
				s.atCall[c] = s.worked[r]
			}
		}
	}
}

// workIn returns the computing that has led to a checkpoint.
func (s *stopwatch) workIn(f *fact) time.Duration {
	if f == nil {
		return 0
	}
	return s.atCall[f.call] + s.workIn(s.w.fact(f.call.run.base))
}

func (s *stopwatch) harm() {
	w := s.w
	victims, lasts := w.victims(), time.Duration(10+w.rand.IntN(20))*time.Second
	switch w.rand.IntN(6) {
	case 0:
		w.command(&pb.Command{Verb: pb.Command_ROLLBACK, Id: w.ledger().Floor})
	case 1:
		n := w.nodes[w.rand.IntN(len(w.nodes))]
		n.frozen = true
		s.pass(lasts)
		n.frozen = false
	case 2:
		victims = w.nodes
		if w.rand.IntN(2) == 0 {
			w.allocation += "'"
		}
		fallthrough
	default:
		for _, n := range victims {
			cutPower(w, n)
		}
		s.pass(lasts)
		for _, n := range victims {
			w.start(n)
		}
	}
}

func TestTheTimesheetAgreesWithAnOutsideClock(t *testing.T) {
	for seed := *from; seed < *from+*seeds/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			s := &stopwatch{w: w, worked: map[*run]time.Duration{}, atCall: map[*call]time.Duration{}}
			s.pass(10 * time.Second)
			for range 8 {
				s.harm()
				s.pass(15 * time.Second)
			}
			for _, n := range w.nodes {
				defer w.kill(n)
			}
			for commits, healed := len(w.facts), w.now; len(w.facts) < commits+2; s.pass(tick) {
				require.Less(t, w.now.Sub(healed), healTime)
			}
			sheet, last := timesheet.Of(w.groups[len(w.groups)-1].cat.Next.Timesheet), w.facts[len(w.facts)-1]
			require.Equal(t, sheet.UntilUnixMs-sheet.SinceUnixMs, sheet.Wall(), "every millisecond is in one account")
			if sheet.ResetAt != 0 { // diskless nodes lost all that the job had
				s.began = time.UnixMilli(sheet.SinceUnixMs)
			}
			outside, inside := (last.call.at.Sub(s.began) - s.workIn(last)).Milliseconds(), sheet.Wall()-sheet.Spent(timesheet.Work)
			t.Logf("%d ms from outside, %d by the sheet, in %d epochs", outside, inside, len(w.groups))
			require.InEpsilon(t, outside, inside, 0.1)
		})
	}
}
