package steps

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/catalog"
	"halyard.example/kedge/internal/format/pb"
)

const budget = 100 * time.Millisecond

var nodeCount = flag.Int("nodes", 8192, "a multiple of 256")

// A scenario's times count from where it calls begin.
var scenarios = []struct {
	name string
	play func(w *world, begin func())
}{
	{"saves", saves}, {"new-leader", newLeader}, {"set-up", setUp}, {"pins", pins}, {"lost-launcher", lostLauncher}, {"statuses", statuses},
	{"keepers-stand-by", keepersStandBy}, {"shrink", shrink(400)}, {"shrink-tight", shrink(10)}, {"shrink-refused", shrink(4.5)}, {"hand-over", handOver},
}

func BenchmarkLongestStep(b *testing.B) {
	for _, s := range scenarios {
		b.Run(s.name, func(b *testing.B) {
			for b.Loop() {
				w := newWorld(b, *nodeCount)
				s.play(w, func() { w.meter = meter{} })
				b.ReportMetric(1000*w.longestStep.Seconds(), "step-ms")
				b.ReportMetric(1000*w.longestIntake.Seconds(), "intake-ms")
			}
		})
	}
}

func TestEveryScenarioComesToItsEnd(t *testing.T) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) { s.play(newWorld(t, 256), func() {}) })
	}
}

// So many nodes get their orders, and keepers their bundles, over several steps.
func TestWorkThatOutlastsAStepComesToItsEnd(t *testing.T) {
	shrink(10)(newWorld(t, 2560), func() {})
}

// start leaves a job that has saved twice, on nodes with room for so many bundles.
func (w *world) start(room float64) {
	w.lead(w.claim(w.allocate("first", w.size, room)))
	w.launch("run1")
	w.save()
	w.save()
}

// launch has a run begin, and restore if there is a checkpoint.
func (w *world) launch(id string) {
	for i, n := range w.nodes {
		n.up.Report.Runs, n.news = []*pb.RunReport{{
			Id: id, Job: "job", Size: uint32(w.size * ranksPerNode), Ranks: ranksOf(i), Connected: ranksPerNode, Active: true, StateBytes: bundleBytes, Rounds: []*pb.RoundReport{{}},
		}}, true
	}
	choice := func(n *node) (c *pb.Choice) {
		for _, run := range n.orders.GetRuns() {
			if run.Id == id && len(run.Choices) > 0 {
				c = run.Choices[0]
			}
		}
		return c
	}
	w.until("all have a choice", func() bool { return !slices.ContainsFunc(w.nodes, func(n *node) bool { return choice(n) == nil }) })
	if choice(w.nodes[0]).Id != 0 {
		for _, n := range w.nodes {
			n.run().Rounds[0].Restored, n.news = ranksPerNode, true
		}
		w.until("all have restored", func() bool {
			return !slices.ContainsFunc(w.nodes, func(n *node) bool { return !choice(n).GetRestored() })
		})
	}
	for _, n := range w.nodes {
		n.run().Rounds, n.news = nil, true
	}
	w.seq = 0
}

func ranksOf(node int) []*pb.Span {
	return []*pb.Span{{First: uint32(node * ranksPerNode), Count: ranksPerNode, Stride: 1}}
}

// save has all nodes report each stage of a checkpoint in the same step. Their bundles differ by a fifth.
func (w *world) save() {
	w.seq++
	byName, saved := map[string]*node{}, w.cat.Totals.Saved
	for _, n := range w.nodes {
		bundle := &pb.Bundle{Id: w.random.Uint64(), Root: make([]byte, 32), Ranks: n.run().Ranks, Bytes: bundleBytes - w.random.Int64N(bundleBytes/5)}
		n.run().Attempts, n.run().LowSeq = []*pb.AttemptReport{{Seq: w.seq, Step: int64(w.steps), Bundle: bundle}}, w.seq+1
		w.holdings[bundle.Id], byName[n.up.Hello.Name] = &pb.Holding{Bundle: bundle.Id, Root: bundle.Root, Run: n.run().Id, Seq: w.seq, Synced: true}, n
		n.hold(w.holdings[bundle.Id])
	}
	w.step()
	w.until("all have partners", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return len(n.orders.Partners) == 0 })
	})
	for _, n := range w.nodes {
		byName[n.orders.Partners[0].Name].hold(w.holdings[n.run().Attempts[0].Bundle.Id])
	}
	w.until("it is saved", func() bool { return w.cat.Totals.Saved > saved })
	w.pass(time.Second)
}

func (w *world) endRun() {
	for _, n := range w.nodes {
		n.run().Connected, n.news = 0, true
	}
	w.pass(time.Second)
}

func saves(w *world, begin func()) {
	w.storeIsSlow = false
	w.start(400)
	w.until("one is durable", func() bool { return w.cat.Totals.Durable > 0 })
	w.save()
	w.launch("run2")
	w.save()
}

// statuses has a monitor in each rack ask at the same moment.
func statuses(w *world, begin func()) {
	w.start(400)
	begin()
	for range 63 {
		w.ask(&pb.Command{Verb: pb.Command_STATUS})
	}
	w.do(&pb.Command{Verb: pb.Command_STATUS})
}

func newLeader(w *world, begin func()) {
	w.start(400)
	begin()
	w.lead(w.cat.Clone())
	w.save()
}

// setUp has one launch compute its set-up and spread it, and the next vote for it. A sixteenth of the nodes report in each step.
func setUp(w *world, begin func()) {
	w.start(400)
	begin()
	inWaves := func(change func(i int, n *node)) {
		for i, n := range w.nodes {
			change(i, n)
			if n.news = true; (i+1)%(w.size/16) == 0 {
				w.step()
			}
		}
	}
	set := &pb.MemoSet{Launch: 10, Run: 1, Size: uint32(w.size * ranksPerNode)}
	inWaves(func(i int, n *node) {
		n.up.Report.Memos = &pb.MemoReport{Floor: 10, Launch: 10, Run: 1, Holdings: []*pb.MemoHolding{{Set: set, Ranks: ranksOf(i), Own: ranksOf(i)}}}
	})
	inWaves(func(_ int, n *node) {
		for _, fetch := range n.orders.MemoFetches {
			n.up.Report.Memos.Holdings[0].Ranks = append(n.up.Report.Memos.Holdings[0].Ranks, fetch.Ranks...)
		}
	})
	require.True(w, slices.ContainsFunc(w.cat.Events, func(e *pb.Event) bool { return e.Kind == "remembered" }))
	stage := &pb.Command{Verb: pb.Command_STAGE}
	for i, n := range w.nodes {
		stage.Stages = append(stage.Stages, &pb.Stage{Node: n.up.Hello.Name, Ranks: ranksOf(i)})
	}
	w.do(stage)
	next := &pb.MemoSet{Launch: 11, Run: 2, Size: set.Size}
	inWaves(func(_ int, n *node) {
		memos := n.up.Report.Memos
		memos.Launch, memos.Run, memos.Votes = 11, 2, []*pb.MemoVote{{Of: next, Set: set, Verified: ranksPerNode}}
	})
	w.step()
	require.True(w, w.nodes[0].orders.Memos.Verdicts[0].Recalled)
}

// pins begins with a store that has half as many pinned checkpoints as there are nodes.
func pins(w *world, begin func()) {
	w.storeIsSlow = false
	w.start(400)
	w.endRun()
	require.Empty(w, w.do(&pb.Command{Verb: pb.Command_DRAIN, Wait: true}).Error)
	claimed := w.claim(w.allocate("second", w.size, 400))
	claim, newest := proto.CloneOf(claimed.Stored), claimed.Checkpoints[len(claimed.Checkpoints)-1].Record
	manifests, entry := map[uint64]*pb.Record{newest.Id: newest}, claim.Durable[len(claim.Durable)-1]
	summary := catalog.Summary(newest)
	claim.Durable = nil
	for id := range uint64(w.size / 2) {
		record := proto.CloneOf(summary)
		record.Id, record.Parent, record.Step, record.Seq, record.RunId = id+1, id, int64(id)-int64(w.size), id+1, "earlier"
		manifests[id+1], claim.Pins = record, append(claim.Pins, id+1)
		claim.Durable = append(claim.Durable, &pb.DurableEntry{Id: id + 1, Dir: fmt.Sprint("made-up-", id), Step: &record.Step})
	}
	claim.Durable = append(claim.Durable, entry)
	begin()
	w.lead(catalog.New(claim, manifests))
	w.launch("run2")
	w.save()
	require.Empty(w, w.do(&pb.Command{Verb: pb.Command_PIN, Id: w.cat.LastId}).Error)
	w.save()
	require.Greater(w, len(w.status.Checkpoints), w.size/2)
}

func keepersStandBy(w *world, begin func()) {
	w.start(400)
	begin()
	keepers := w.allocate("keepers", w.size/4, 15.5)
	for _, n := range keepers {
		n.up.Hello.Keeper = true
	}
	w.everySecond = func() { w.ask(&pb.Command{Verb: pb.Command_TAKE_OVER, From: "first", To: "keepers", Wait: true}) }
	for wave := range slices.Chunk(keepers, len(keepers)/4) {
		w.connect(wave, true)
		w.pass(time.Second)
	}
	w.save()
	w.save()
	require.True(w, w.status.Successors[0].Ready, w.status.Successors[0].Refusal)
}

// shrink has four copies for each node to gather, and asks for too few keepers unless each has room for hundreds.
func shrink(room float64) func(*world, func()) {
	return func(w *world, begin func()) {
		w.start(room)
		w.endRun()
		w.ask(&pb.Command{Verb: pb.Command_DRAIN, Wait: true})
		w.pass(5 * time.Second)
		begin()
		answer := w.do(&pb.Command{Verb: pb.Command_SHRINK, Shrink: &pb.Shrink{Wanted: uint32(w.size / 32), Most: uint32(w.size * 3 / 4), Grows: true}})
		require.Equal(w, room < 5, answer.Error != "", answer.Error)
		w.pass(2 * time.Second)
	}
}

func handOver(w *world, begin func()) {
	w.start(400)
	begin()
	donors, heirs := w.nodes, w.allocate("second", w.size, 400)
	w.connect(heirs, true)
	w.everySecond = func() { w.ask(&pb.Command{Verb: pb.Command_TAKE_OVER, From: "first", To: "second"}) }
	w.pass(2 * time.Second)
	w.save()
	w.endRun()
	require.Empty(w, w.do(&pb.Command{Verb: pb.Command_HAND_OVER, From: "first", To: "second", Id: w.cat.Epoch()}).Error)
	w.step()
	for _, n := range donors {
		n.up.Report.Runs = nil
	}
	w.everySecond = nil
	w.lead(w.claim(heirs), donors...)
	w.launch("run2")
	w.save()
	w.until("the donors are released", func() bool { return donors[0].session == 0 })
}
