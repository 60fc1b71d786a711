package hedging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	usualSave = 8 * time.Second
	usualRate = simRate / 8
)

// settledWorld has had a few sound saves, which took usualSave.
func settledWorld(t *testing.T) *world {
	w := newWorld()
	w.link, w.others = 2*usualRate, usualRate
	for _, p := range w.partners {
		p.rate = usualRate
	}
	for range 4 {
		require.Equal(t, 1, w.save(t).pushes)
	}
	return w
}

func TestASlowSenderBlamesNoPartnerAndWastesLittle(t *testing.T) {
	for _, slower := range []float64{2, 3, 4, 6, 10, 20} {
		w := settledWorld(t)
		w.link = usualRate / slower
		for range 3 {
			o := w.save(t)
			assert.Empty(t, o.blamed, slower)
			assert.Less(t, float64(o.sent), 1.07*simBytes, slower)
		}
	}
}

func TestASlowPartnerIsLeftEvenIfTheNextTakesLongToAnswer(t *testing.T) {
	w := settledWorld(t)
	w.partners[0].rate /= 10
	for _, p := range w.partners[1:] {
		p.opening = 1200 * time.Millisecond
	}
	o := w.save(t)
	assert.Equal(t, []string{"node0"}, o.blamed)
	assert.Less(t, o.saved, usualSave*3/2)
}

func TestTwoSlowPartnersAreNotTakenForASlowLink(t *testing.T) {
	w := settledWorld(t)
	w.partners[0].rate /= 10
	w.partners[1].rate /= 10
	assert.Less(t, w.save(t).saved, 2*usualSave)
}

func TestASmallBundleIsHedgedOnlyIfItWouldHoldUpTheSave(t *testing.T) {
	for slower, pushes := range map[float64]int{6: 1, 30: 2} {
		w := newWorld()
		w.others, w.othersBytes = simRate, 8*simBytes
		w.save(t)
		w.habits.lastSave = usualSave
		w.habits.Compare(1/w.others, w.othersBytes)
		w.others = 0
		w.partners[0].rate /= slower
		o := w.save(t)
		assert.Equal(t, pushes, o.pushes, slower)
		assert.Less(t, o.saved, usualSave*11/10, slower)
	}
}

func TestASlowPartnerIsLeftThoughMostNodesHaveOne(t *testing.T) {
	w := settledWorld(t)
	w.partners[0].rate /= 10
	w.habits.Compare(10/usualRate, simBytes)
	w.others = 0
	assert.Less(t, w.save(t).saved, usualSave*3/2)
}

func TestBeatsAreNotSlowness(t *testing.T) {
	w := settledWorld(t)
	w.beat = time.Second / 4
	for range 5 {
		assert.Equal(t, 1, w.save(t).pushes)
	}
	w.partners[0].rate /= 10
	assert.Less(t, w.save(t).saved, usualSave*3/2)
}

func TestAPushThatBeganWellIsOverdueOnlyIfItHasMuchLeft(t *testing.T) {
	const total, afresh = 1000, 10 * time.Second
	for name, c := range map[string]struct {
		before, sent int64
		overdue      bool
	}{
		"slow, and nearly done":     {700, 900, false},
		"crawling near its end":     {890, 900, true},
		"sent, and never confirmed": {total, total, true},
	} {
		p := Push{Sent: c.sent, busy: 4 * afresh, lap: lap{3 * afresh, c.before}}
		assert.Equal(t, c.overdue, p.isOverdue(total, afresh, leastGrace), name)
	}
}

func TestLargeBundlesGetMoreStreams(t *testing.T) {
	h := NewHabits()
	assert.Equal(t, 4, h.Streams(4, 1000), "before the others' sizes are known")
	h.Compare(0, 100)
	for bytes, streams := range map[int64]int{1: 4, 100: 4, 105: 4, 200: 8, 1e6: 4 * mostWeight} {
		assert.Equal(t, streams, h.Streams(4, bytes), bytes)
	}
}
