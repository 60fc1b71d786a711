package sched

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/node/affinity"
)

func TestACrewFillsCoresEvenlyAndKeepsToADomainWhileItCan(t *testing.T) {
	cores := []core{{id: 0, numaNode: 0}, {id: 1, numaNode: 0}, {id: 2, numaNode: 1}, {id: 3, numaNode: 1}}
	crew := &New().Bursts
	var numaNodes []int
	for range 8 {
		numaNodes = append(numaNodes, crew.book(cores, 1).numaNode)
	}
	assert.Equal(t, []int{1, 1, 0, 0, 1, 1, 0, 0}, numaNodes)
	assert.Equal(t, map[int]int{0: 2, 1: 2, 2: 2, 3: 2}, crew.present)
}

func TestAQueueGivesADomainItsOwnWorkFirst(t *testing.T) {
	var q Queue[string]
	q.Add(0, "a")
	q.Add(0, "b")
	q.Add(1, "c")
	q.Add(affinity.Anywhere, "d")
	assert.Equal(t, []string{"c", "a", "b", "d"}, []string{q.Take(1), q.Take(1), q.Take(0), q.Take(7)})
	assert.Zero(t, q.Len())
}

func TestAPaceSettlesOnTheSlowestBeatThatItsBufferOutlasts(t *testing.T) {
	for lasts, want := range map[time.Duration]time.Duration{100 * time.Microsecond: glance, 20 * time.Millisecond: time.Second / 128, time.Hour: time.Second / 16} {
		synctest.Test(t, func(t *testing.T) {
			pace, period, began := Pace{Longest: time.Second / 16}, time.Duration(0), time.Now()
			for time.Since(began) < 2*time.Second {
				period = pace.Next(min(1, period.Seconds()/lasts.Seconds()))
				require.LessOrEqual(t, period, max(glance, time.Since(began)/ageShare))
				require.Zero(t, time.Second%period)
				time.Sleep(period)
			}
			assert.Equal(t, want, period)
		})
	}
}
