package supervisor

import (
	"slices"
	"time"

	"halyard.example/kedge/internal/base/rankenv"
)

// memoLine decides whether a launch may recall the set-ups of those before it. It may only if the last one ended in a fault.
type memoLine struct {
	stamps  rankenv.MemoStamps
	counts  []int // of the last launch
	faulted bool  // since the last launch
	broken  bool  // likewise: there is a reason to compute, whatever else has happened
	crashed bool  // since the job last saved
}

// fail takes in a failure. A second crash with no save between may come of what was recalled.
func (m *memoLine) fail(crash, progress bool) {
	m.crashed = m.crashed && !progress
	m.broken = m.broken || crash && m.crashed
	m.faulted, m.crashed = true, m.crashed || crash
}

// cut keeps the next launch from recalling anything.
func (m *memoLine) cut() { m.broken = true }

// launch gives p its stamps. A job never gives up without having tried to compute.
func (m *memoLine) launch(p *Plan, now time.Time) {
	m.stamps.Launch = max(m.stamps.Launch+1, uint64(max(0, now.UnixNano())))
	if !m.faulted || m.broken || p.LastTry || !slices.Equal(m.counts, p.Counts) {
		m.stamps.Floor = m.stamps.Launch
	}
	m.counts, m.faulted, m.broken = slices.Clone(p.Counts), false, false
	p.Memo = m.stamps
}
