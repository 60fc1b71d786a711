package tasks

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func evenGateways(count, nodesEach int) gateways {
	g := gateways{nodes: map[uint64]int{}, all: count * nodesEach}
	for i := range uint64(count) {
		g.nodes[i] = nodesEach
	}
	return g
}

func TestEachGatewayBeginsWithAFewRequests(t *testing.T) {
	g, s := evenGateways(32, 64), newSlots(0)
	s.beginAt(g.firstSlots(0))
	for g.hasRoom(s, 0, math.Ceil) {
		s.use(0, longStream, 1)
	}
	assert.Equal(t, 4, s.busyAt[0])
	assert.Equal(t, 1, g.requests(s, 0, 8, 8))
	s.use(0, longStream, -3)
	assert.Equal(t, 3, g.requests(s, 0, 8, 8), "the last stream gets the requests of the others")
}

func TestStreamsKeepAllTheirRequestsWhereNothingWouldMeasureTheLoss(t *testing.T) {
	for name, c := range map[string]struct {
		gateways
		fixed int
	}{"one gateway": {evenGateways(1, 64), 0}, "fewer nodes than slots": {evenGateways(4, 1), 0}, "fixed slots": {evenGateways(4, 16), 4}} {
		s := newSlots(c.fixed)
		s.beginAt(c.firstSlots(0))
		for c.hasRoom(s, 0, math.Ceil) {
			s.use(0, longStream, 1)
		}
		assert.Equal(t, 8, c.requests(s, 0, 8, 8), name)
	}
}

func TestALoneNodeOnItsOwnGatewayTakesOneSlotFromTheRest(t *testing.T) {
	g := gateways{nodes: map[uint64]int{1: 2047, 2: 1}, all: 2048}
	assert.Equal(t, 9.0, math.Ceil(g.share(1, 9)))
	assert.Equal(t, 1.0, math.Ceil(g.share(2, 9)))
}
