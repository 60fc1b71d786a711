package coordinator

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/control/changes"
	"halyard.example/kedge/internal/format/pb"
)

// meter plays a story's nodes over shortened messages, and counts their bytes.
type meter struct {
	*story
	reporters []changes.Reporter
	orders    []changes.Orders
	seq       uint64
	up, down  int
}

func newMeter(t *testing.T, nodes, keep int) *meter {
	m := &meter{story: newStory(t), reporters: make([]changes.Reporter, nodes), orders: make([]changes.Orders, nodes)}
	var names []string
	for i := range nodes {
		names = append(names, fmt.Sprint("node", i))
	}
	m.claim("first", names...)
	m.hello.Settings.Keep = uint32(keep)
	for i, up := range m.ups {
		up.Report.Runs = []*pb.RunReport{{Id: "run", Job: "job", Size: uint32(nodes), Ranks: []*pb.Span{{First: uint32(i), Count: 1, Stride: 1}}, Connected: 1, Active: true}}
	}
	return m
}

func (m *meter) step() {
	for i, whole := range m.ups {
		up := proto.CloneOf(whole)
		m.reporters[i].Shorten(up)
		m.up += proto.Size(up)
		m.c.Report(uint64(i+1), up, m.now)
	}
	m.writeDrained()
	m.now = m.now.Add(time.Second)
	out := m.c.Step(m.now)
	for _, job := range out.Jobs {
		m.do(job)
	}
	for _, down := range out.Downs {
		m.down += proto.Size(m.orders[down.Session-1].Shorten(down.Message))
		obeyAtOnce(m.ups[down.Session-1], down.Message)
	}
}

func obeyAtOnce(up *pb.Up, down *pb.Down) {
	up.Confirm, up.Fence, up.Report.Tasks = down.Confirm, down.Fence, nil
	up.Records = slices.DeleteFunc(up.Records, func(id uint64) bool { return slices.Contains(down.Forget, id) })
	up.Report.Holdings = slices.DeleteFunc(up.Report.Holdings, func(h *pb.Holding) bool { return slices.Contains(down.Orders.Drop, h.Bundle) })
	for _, record := range down.Keep {
		up.Records = append(up.Records, record.Id)
	}
}

// save goes on until the next checkpoint is saved.
func (m *meter) save() {
	m.seq++
	for i, up := range m.ups {
		run, id := up.Report.Runs[0], m.seq<<16+uint64(i)
		run.Attempts = []*pb.AttemptReport{{Seq: m.seq, Step: int64(m.seq), Bundle: &pb.Bundle{Id: id, Ranks: run.Ranks}}}
		for _, holder := range []*pb.Up{up, m.ups[(i+1)%len(m.ups)]} {
			holder.Report.Holdings = append(holder.Report.Holdings, &pb.Holding{Bundle: id, Run: run.Id, Seq: m.seq, Synced: true})
		}
	}
	for steps := 0; m.c.cat.Totals.Saved < m.seq; steps++ {
		require.Less(m, steps, 100, "checkpoint %d is not saved", m.seq)
		m.step()
	}
}

// costs returns those of ten saves, once the nodes hold all that is kept.
func costs(t *testing.T, keep int) map[string]int {
	m := newMeter(t, 6, keep)
	for range 210 {
		m.save()
	}
	require.GreaterOrEqual(t, len(m.ups[0].Report.Holdings), 2*keep)
	m.up, m.down = 0, 0
	examined, judged := m.c.copies.Examined(), m.c.sender.Judged()
	for range 10 {
		m.save()
	}
	return map[string]int{"bytes of reports": m.up, "bytes of orders": m.down, "bundles examined": m.c.copies.Examined() - examined, "copies judged": m.c.sender.Judged() - judged}
}

func TestASaveCostsTheSameHoweverManyAreKept(t *testing.T) {
	few, many := costs(t, 2), costs(t, 200)
	t.Log(few, many)
	for what, cost := range few {
		require.Positive(t, cost, what)
		require.Less(t, many[what], cost*3/2, what)
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // for pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// With 32 nodes and --keep 1000, a leader once took 450 to 666 MB. The figure here includes the nodes' own lists, and the store.
func TestAKeptBundleTakesLittleOfTheLeadersMemory(t *testing.T) {
	const nodes, keep = 32, 200
	before, m := liveHeap(), newMeter(t, nodes, keep)
	for range keep {
		m.save()
	}
	each := (liveHeap() - before) / (nodes * keep)
	require.Len(t, m.c.cat.Checkpoints, keep)
	t.Log(each, "bytes for each")
	require.Less(t, each, 2000)
}
