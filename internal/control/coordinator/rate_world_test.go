package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// site is an emulated store, and nodes in racks of 32 that each have one bundle for it.
type site struct {
	name           string
	nodes, stripes int
	rate, knee     float64 // of a stripe: its requests share the rate, which falls past the knee
	link           float64 // the most that one stream moves in a second; a fifth more or less on each node
	latency        time.Duration
	tick           time.Duration // between the leader's steps
	// packed returns a bundle's size in the store. Its raw size is that, or raw if that is set, and a node verifies rawRate of those in a second.
	packed func(node int, random *rand.Rand) float64
	raw    float64
	// saves take two thirds of each link for half of every 30 s, during a drain.
	saves bool
}

const (
	rawRate = 2e9
	// A request moves one part. What sockets hold counts as moved, and is lost when its stream ends early.
	partBytes, socketBytes = 6 << 20, 1 << 20
	// A stream that is told to wait still sends what it has been handed.
	overhang = 3 * time.Second
	// Ranks that are starting starve the nodes for so long.
	ranksStart = 3 * time.Second
)

// flow is a node's transfer of one bundle.
type flow struct {
	node, stripe   int
	bundle         *pb.Bundle
	task           uint64
	left, counted  float64
	limit          float64 // bytes a second, in this tick
	requests       float64
	begins, waited time.Time
	ends           time.Time // once its bytes have moved
}

// rateWorld plays a site against the real leader.
type rateWorld struct {
	site
	s       *story
	random  *rand.Rand
	bundles []*pb.Bundle
	links   []float64
	flows   []*flow
	changed map[int]bool // the nodes that have news
}

func newRateWorld(t *testing.T, m site, seed uint64) *rateWorld {
	w := &rateWorld{site: m, s: newStory(t), random: rand.New(rand.NewPCG(seed, 0)), changed: map[int]bool{}}
	for i := range m.nodes {
		packed := int64(m.packed(i, w.random))
		w.bundles = append(w.bundles, &pb.Bundle{
			Id: w.random.Uint64(), Ranks: []*pb.Span{{First: uint32(i), Count: 1, Stride: 1}}, Bytes: cmp.Or(int64(m.raw), packed), PackedBytes: packed,
		})
		w.links = append(w.links, m.link*(0.8+0.4*w.random.Float64()))
	}
	return w
}

func (w *rateWorld) stripeOf(node int) int { return node * w.stripes / w.nodes }

func (w *rateWorld) allocate(name string, streams uint32) {
	w.s.claim(name)
	for i := range w.nodes {
		hello := proto.CloneOf(w.s.hello)
		hello.Name, hello.Domain, hello.Incarnation, hello.Gateway = fmt.Sprint(name, i), fmt.Sprint(i/32), w.random.Uint64(), uint64(w.stripeOf(i))
		w.s.ups = append(w.s.ups, &pb.Up{Hello: hello, Report: &pb.Report{Usage: &pb.Usage{}}})
	}
	w.s.c.cat.Next.StoreStreams = streams
	w.s.lead(w.s.c.cat)
	w.flows = nil
}

// shares returns those of the store's rate that a new leader's first drain gets, and then a new allocation's read. Neither counts the leader's own writes.
func (w *rateWorld) shares() (drain, read float64) {
	var least float64
	for _, b := range w.bundles {
		least += float64(b.PackedBytes) / w.rate / float64(w.stripes)
	}
	drain = least / w.drain().Seconds()
	return drain, least / w.read(uint32(w.s.c.tasks.BestSlots())).Seconds()
}

func (w *rateWorld) drain() time.Duration {
	w.allocate("first", 0)
	for i, up := range w.s.ups {
		b := w.bundles[i]
		up.Report.Runs = []*pb.RunReport{{
			Id: "run1", Job: "job", Size: uint32(w.nodes), Ranks: b.Ranks, Connected: 1, Active: true, Attempts: []*pb.AttemptReport{{Seq: 1, Step: 1, Bundle: b}},
		}}
		for _, holder := range []*pb.Up{up, w.s.ups[(i+32)%w.nodes]} {
			holder.Report.Holdings = append(holder.Report.Holdings, &pb.Holding{Bundle: b.Id, Run: "run1", Seq: 1, Synced: true})
		}
	}
	for deadline := w.s.now.Add(time.Minute); len(w.s.c.tasks.All()) == 0; w.s.pass(time.Second) {
		require.True(w.s, w.s.now.Before(deadline), "no drain has begun")
	}
	return w.play(w.followTasks, func() bool { return !slices.Contains(w.s.c.cat.Checkpoints[0].Written, false) }, false)
}

func (w *rateWorld) read(streams uint32) time.Duration {
	w.allocate("second", streams)
	w.s.pass(5 * time.Second)
	for i, up := range w.s.ups {
		up.Report.WantsStore, up.Report.WantedBytes, w.changed[i] = true, w.bundles[i].PackedBytes, true
		w.flows = append(w.flows, &flow{node: i, stripe: w.stripeOf(i), bundle: w.bundles[i], left: float64(w.bundles[i].PackedBytes)})
	}
	return w.play(w.followTurns, func() bool { return len(w.flows) == 0 }, true)
}

func (w *rateWorld) play(follow func(), over func() bool, reading bool) time.Duration {
	began, phase := w.s.now, w.random.IntN(30)
	for ; !over(); w.s.now = w.s.now.Add(w.tick) {
		elapsed, speed := w.s.now.Sub(began), 1.0
		require.Less(w.s, elapsed, 3*time.Hour)
		if w.saves && !reading && (int(elapsed.Seconds())+phase)/15%2 == 1 {
			speed = 1.0 / 3
		}
		starved := reading && elapsed < ranksStart && w.random.IntN(2) == 0
		follow()
		w.move(speed)
		if starved {
			continue
		}
		w.report(elapsed%time.Second == 0, reading)
		stepLeader(w.s)
	}
	return w.s.now.Sub(began)
}

// followTasks has the nodes obey their orders to drain.
func (w *rateWorld) followTasks() {
	ordered := map[uint64]*flow{}
	for _, f := range w.flows {
		ordered[f.task] = f
	}
	w.flows = nil
	for _, t := range w.s.c.tasks.All() {
		if t.Ended() {
			continue
		}
		f, order := ordered[t.ID()], w.s.c.tasks.Order(t)
		if node := int(t.Node.Session() - 1); f == nil {
			f = &flow{node: node, stripe: w.stripeOf(node), bundle: t.Bundle(), task: t.ID(), left: float64(t.Bundle().PackedBytes), begins: w.s.now.Add(w.latency)}
		}
		if f.requests = float64(cmp.Or(order.Requests, 8)); order.BytesPerS == 0 {
			f.waited = w.s.now
		} else if w.s.now.Sub(f.waited) > overhang {
			f.requests = 0
		}
		w.flows = append(w.flows, f)
	}
}

// followTurns has them read while they may.
func (w *rateWorld) followTurns() {
	for _, f := range w.flows {
		reads := float64(w.s.sent[w.s.ups[f.node].Hello.Name].GetOrders().GetStoreReads())
		if f.requests == 0 && reads > 0 {
			f.begins = w.s.now.Add(2 * w.latency) // for the index, and the first chunk
		} else if reads == 0 && f.left > 0 {
			f.left = min(float64(f.bundle.PackedBytes), f.left+f.requests*socketBytes)
		}
		f.requests = reads
	}
}

// move shares out each stripe's rate for one tick.
func (w *rateWorld) move(speed float64) {
	seconds, at := w.tick.Seconds(), make([][]*flow, w.stripes)
	requests := func(f *flow) float64 { return min(f.requests, math.Ceil(f.left/partBytes)) }
	for _, f := range w.flows {
		if f.requests > 0 && f.left > 0 && !w.s.now.Before(f.begins) {
			f.limit = min(w.links[f.node]*speed, rawRate*float64(f.bundle.PackedBytes)/float64(f.bundle.Bytes), f.left/seconds)
			at[f.stripe] = append(at[f.stripe], f)
		}
	}
	for _, flows := range at {
		slices.SortStableFunc(flows, func(a, b *flow) int { return cmp.Compare(a.limit/requests(a), b.limit/requests(b)) })
		clients := 0.0
		for _, f := range flows {
			clients += requests(f)
		}
		budget := w.rate / math.Sqrt(max(1, clients/w.knee))
		for _, f := range flows {
			own := requests(f)
			rate := min(f.limit, budget*own/clients)
			budget, clients = budget-rate, clients-own
			if f.left -= rate * seconds; f.left < 1 {
				f.left, f.ends = 0, w.s.now.Add(time.Duration(float64(w.latency)*2*w.random.Float64()))
			}
		}
	}
}

// report tells the leader of ends at once, and of progress at heartbeats.
func (w *rateWorld) report(beat, reading bool) {
	ended := func(f *flow) bool { return f.left == 0 && !w.s.now.Before(f.ends) }
	for _, f := range w.flows {
		if ended(f) || beat && (f.requests > 0 || !reading) {
			w.changed[f.node], w.s.ups[f.node].Report.Tasks = true, nil
		}
	}
	for _, f := range w.flows {
		if !w.changed[f.node] {
			continue
		}
		report, size := w.s.ups[f.node].Report, float64(f.bundle.PackedBytes)
		counted := max(f.counted, size-f.left)
		if !reading && counted > 0 {
			counted = max(f.counted, min(size, size-f.left+f.requests*socketBytes))
		}
		fresh := int64((counted - f.counted) * (0.8 + 0.4*w.random.Float64()))
		if f.counted = counted; reading {
			report.Usage.StoreRead, report.WantsStore = report.Usage.StoreRead+fresh, !ended(f)
			continue
		}
		report.Usage.StoreWritten += fresh
		report.Tasks = append(report.Tasks, &pb.TaskReport{
			Id: f.task, Opened: true, Done: ended(f), StoredBytes: int64(counted), BytesDone: int64(counted / size * float64(f.bundle.Bytes)),
		})
	}
	if reading {
		w.flows = slices.DeleteFunc(w.flows, ended)
	}
	for i, up := range w.s.ups {
		if w.changed[i] {
			w.s.c.Report(uint64(i+1), proto.CloneOf(up), w.s.now)
		}
	}
	if clear(w.changed); beat {
		w.s.c.Beat()
	}
}
