package coordinator

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/sizing"
	"halyard.example/kedge/internal/control/placement"
	"halyard.example/kedge/internal/format/pb"
)

var endingNodes = flag.Int("ending-nodes", 512, "the nodes of the allocation that shrinks; Halyard has 2048")

// machine has Halyard's bundles, and a store and links in its proportions. Its nodes report once a second.
type machine struct {
	*story
	link, store float64            // bytes a second
	moved       map[uint64]float64 // by task
	holdings    map[uint64]*pb.Holding
}

const halyardBundle = 40e9

func newMachine(t *testing.T, nodes int, room int64) *machine {
	m := &machine{story: newStory(t), link: 10e9, store: 80e9 * float64(nodes) / 2048, moved: map[uint64]float64{}, holdings: map[uint64]*pb.Holding{}}
	var names []string
	for i := range nodes {
		names = append(names, fmt.Sprint("node", i))
	}
	m.claim("first", names...)
	m.hello.Name, m.hello.Settings.StoreSlots = names[0], 8
	for i, up := range m.ups {
		up.Hello.Domain, up.Report.Usage = fmt.Sprint("rack", i/64), &pb.Usage{KeeperRoom: room}
		up.Report.Runs = []*pb.RunReport{{Id: "run", Job: "job", Size: uint32(nodes), Ranks: []*pb.Span{{First: uint32(i), Count: 1, Stride: 1}}, Connected: 1, Active: true}}
	}
	m.lead(m.c.cat)
	m.between = m.work
	m.save(1)
	m.save(2)
	for _, up := range m.ups {
		up.Report.Runs[0].Connected, up.Report.Runs[0].Attempts = 0, nil
	}
	m.c.Command(1, &pb.Command{Verb: pb.Command_DRAIN, Wait: true})
	return m
}

// save takes about ten seconds.
func (m *machine) save(seq uint64) {
	for _, up := range m.ups {
		run := up.Report.Runs[0]
		run.Attempts = []*pb.AttemptReport{{Seq: seq, Step: int64(seq), Bundle: &pb.Bundle{Id: rand.Uint64(), Ranks: run.Ranks, Bytes: halyardBundle}}}
	}
	m.pass(7 * time.Second)
	for i, up := range m.ups {
		id := up.Report.Runs[0].Attempts[0].Bundle.Id
		m.holdings[id] = &pb.Holding{Bundle: id, Run: "run", Seq: seq, Synced: true}
		for _, holder := range []*pb.Up{up, m.ups[(i+64)%len(m.ups)]} {
			holder.Report.Holdings = append(holder.Report.Holdings, m.holdings[id])
		}
	}
	m.pass(4 * time.Second)
	require.Equal(m, seq, m.c.cat.Totals.Saved)
}

// work shares each link out among its node's fetches, and the store among all drains.
func (m *machine) work() {
	drains := float64(max(1, m.c.tasks.Busy()))
	for _, up := range m.ups {
		up.Report.Tasks = nil
		tasks := m.sent[up.Hello.Name].GetOrders().GetTasks()
		unfinished := func(t *pb.Task) bool { return t.Kind == pb.Task_FETCH && m.moved[t.Id] < halyardBundle }
		running := slices.DeleteFunc(slices.Clone(tasks), func(t *pb.Task) bool { return !unfinished(t) })
		running = running[:min(len(running), sizing.KeeperFetches)]
		for _, t := range tasks {
			if _, ordered := m.moved[t.Id]; !ordered && t.Kind == pb.Task_FETCH {
				m.moved[t.Id] = 0
				m.requireLacking(t)
			}
			if slices.Contains(running, t) {
				if m.moved[t.Id] += m.link / float64(len(running)); m.moved[t.Id] >= halyardBundle {
					up.Report.Holdings = append(up.Report.Holdings, m.holdings[t.Source.Bundle.Id])
				}
			} else if t.Kind == pb.Task_DRAIN {
				m.moved[t.Id] += m.store / drains
			}
			up.Report.Tasks = append(up.Report.Tasks, &pb.TaskReport{Id: t.Id, BytesDone: int64(min(m.moved[t.Id], halyardBundle)), Done: m.moved[t.Id] >= halyardBundle})
		}
	}
}

// requireLacking is called as a fetch is ordered. A keeper that joins later may bring a third copy, but none is made.
func (m *machine) requireLacking(ordered *pb.Task) {
	b, cover := ordered.Source.Bundle, m.c.fleet.Cover()
	for _, h := range m.c.copies.OwnHolders(b) {
		cover.Add(h.Node.Place())
	}
	for _, t := range m.c.tasks.All() {
		if t.Kind == pb.Task_FETCH && !t.Ended() && t.Bundle().Id == b.Id && t.ID() != ordered.Id {
			cover.Add(t.Node.Place())
		}
	}
	require.False(m, cover.Suffices(), "a copy too many")
}

// askToShrink does as `kedge run` would.
func (m *machine) askToShrink() {
	price := m.c.keepers.Price()
	for began := m.now; price.GetGainMs() == 0; price = m.c.keepers.Price() {
		m.pass(time.Second)
		require.Less(m, m.now.Sub(began), time.Minute, "no price")
	}
	m.c.Command(2, &pb.Command{Verb: pb.Command_SHRINK, Shrink: &pb.Shrink{Wanted: price.Keepers, Most: price.Nodes * 3 / 4, Grows: true}})
}

// shrink also waits for the leader's answer.
func (m *machine) shrink() *pb.Answer {
	m.askToShrink()
	for began := m.now; m.answers[2] == nil; m.pass(time.Second) {
		require.Less(m, m.now.Sub(began), time.Hour, "no answer")
	}
	return m.answers[2]
}

func TestTheEndCostsAQuarterOfItsNodeHours(t *testing.T) {
	nodes := *endingNodes
	m := newMachine(t, nodes, 8e12)
	began, clock := m.now, time.Now()
	answer := m.shrink()
	require.Empty(t, answer.Error)
	keepers, gathered := len(answer.Status.Keepers.Nodes), m.now.Sub(began).Seconds()
	t.Logf("a second took the leader and this model %v", time.Since(clock)/time.Duration(gathered))
	for _, b := range m.c.runs.NewestSaved().Bundles {
		require.GreaterOrEqual(t, len(m.c.copies.Holders(b)), 2)
	}
	m.pass(10 * time.Second)
	require.Equal(t, m.c.tasks.SlotsInAll(), m.c.tasks.Busy(), "the keepers fill the store")

	drain := float64(nodes) * halyardBundle / m.store
	share := (float64(keepers)*drain + float64(nodes-keepers)*gathered) / (float64(nodes) * drain)
	t.Logf("%d keepers had all after %.0f s, so a drain of %.0f s costs %.1f%% of its node-hours", keepers, gathered, drain, 100*share)
	require.Less(t, share, 0.25)
}

func TestSlowKeepersAreJoinedByMore(t *testing.T) {
	m := newMachine(t, 256, 8e12)
	m.link /= 4
	m.askToShrink()
	m.pass(20 * time.Second)
	best := placement.Ending{Nodes: 256, Bytes: 2 * 256 * halyardBundle, Copies: 2, Rate: m.link, Drain: 1024 * time.Second}.Best()
	require.InEpsilon(t, best, len(m.c.cat.Keepers.GetNames()), 0.2)
}

func TestSmallKeepersAreMoreKeepers(t *testing.T) {
	answer := newMachine(t, 256, 16*halyardBundle).shrink()
	require.Empty(t, answer.Error)
	require.GreaterOrEqual(t, len(answer.Status.Keepers.Nodes), 256*4/16)
}

func TestKeepersThatAreTooSmallAreRefusedBeforeAnythingMoves(t *testing.T) {
	m := newMachine(t, 256, 5*halyardBundle)
	require.Contains(t, m.shrink().Error, "have the room")
	require.Nil(t, m.c.cat.Keepers)
	require.Len(t, m.c.fleet.Live(), 256)
}

func TestNoNodeGoesWhileOthersAreAwayWithAPin(t *testing.T) {
	m := newMachine(t, 256, 8e12)
	older := m.c.cat.Checkpoints[0].Record
	require.Empty(t, m.ask(&pb.Command{Verb: pb.Command_PIN, Id: older.Id}).Error)
	for _, h := range slices.Clone(m.c.copies.Holders(older.Bundles[1])) {
		up := m.ups[h.Node.Session()-1]
		up.Report.Holdings = slices.DeleteFunc(up.Report.Holdings, func(h *pb.Holding) bool { return h.Bundle == older.Bundles[1].Id })
	}
	m.c.Disconnect(200, m.now)
	m.pass(5 * time.Second)
	require.Contains(t, m.c.keepers.Price().GetObstacle(), "away")
	require.Contains(t, m.ask(&pb.Command{Verb: pb.Command_SHRINK, Shrink: &pb.Shrink{Wanted: 32, Most: 128}}).Error, "away")
}
