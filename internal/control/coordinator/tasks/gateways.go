package tasks

import (
	"math"

	"halyard.example/kedge/internal/control/coordinator/fleet"
)

// Nodes may reach the store through several gateways, each with a rate and a knee of its own. Streams that are placed
// blindly pile up on one, which slows it, so that still more pile up. So each gateway gets its share of the slots, by its nodes.
type gateways struct {
	nodes map[uint64]int // behind each
	all   int
}

// firstSlotsEach is enough that a gateway has work while one stream ends and the next begins.
const firstSlotsEach = 3

func countGateways(nodes []*fleet.Node) gateways {
	g := gateways{nodes: map[uint64]int{}, all: len(nodes)}
	for _, n := range nodes {
		g.nodes[gatewayOf(n)]++
	}
	return g
}

func gatewayOf(n *fleet.Node) uint64 { return n.Hello().GetGateway() }

// firstSlots is where the search for the best number begins. A gateway on every node says nothing about the store behind them.
// It begins at a third of what an earlier leader found, since each rung takes a large job seconds, and too many readers keep their turns.
func (g gateways) firstSlots(found int) int {
	return max(firstSlots, min(max(firstSlotsEach*len(g.nodes), found/3), g.all/2))
}

// share returns one gateway's part of so many slots.
func (g gateways) share(gateway uint64, slots int) float64 {
	if len(g.nodes) < 2 {
		return float64(slots)
	}
	return float64(slots*max(1, g.nodes[gateway])) / float64(g.all)
}

// Level says how a gateway's share is rounded. All are filled to the lower level before any goes above it.
type Level func(share float64) float64

// Levels returns them in that order.
func (ts *Tasks) Levels() []Level {
	if len(ts.gateways.nodes) < 2 {
		return []Level{math.Ceil}
	}
	return []Level{math.Floor, math.Ceil}
}

// hasRoom gives a gateway the whole part of its share even while others still have too many. It would idle otherwise, and end last.
func (g gateways) hasRoom(s *slots, gateway uint64, level Level) bool {
	busy, share := float64(s.busyAt[gateway]), g.share(gateway, s.limit())
	owed, spare := s.fixed == 0 && busy < math.Floor(share), s.busy < s.limit() && busy < level(share)
	return owed || spare
}

func (g gateways) anyRoom(s *slots) bool {
	for gateway := range g.nodes {
		if g.hasRoom(s, gateway, math.Ceil) {
			return true
		}
	}
	return s.busy < s.limit()
}

func (g gateways) isOverfull(s *slots, gateway uint64) bool {
	return s.busy > s.limit() && float64(s.busyAt[gateway]) > g.share(gateway, s.limit())
}

// Up to plainStreams at a gateway have one request each.
const plainStreams = 5

// fullStreams is how many at a gateway have all their usual requests. A lone gateway begins there. Several begin
// below plainStreams, and need the rungs in between: one that had six times the requests of the last would miss most knees.
func (g gateways) fullStreams() float64 {
	if len(g.nodes) < 2 {
		return firstSlots
	}
	return 40
}

// requests returns how many requests a stream may have under way at a gateway, up to most. A server feels its requests, so one
// that likes few streams gets one request from each. That keeps it busier than one stream with several, which pauses between two bundles.
// The slots that nobody has go to the others.
func (g gateways) requests(s *slots, gateway uint64, usual, most int) int {
	share, each := g.share(gateway, s.limit()), usual
	if measured := s.fixed == 0 && 4*g.all > 3*s.limit(); measured {
		each = max(1, min(usual, int(float64(usual)*(share-plainStreams)/(g.fullStreams()-plainStreams))))
	}
	return min(most, each*max(1, int(share)/max(1, s.busyAt[gateway])))
}
