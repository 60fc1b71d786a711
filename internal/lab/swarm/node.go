package swarm

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/format/pb"
)

const (
	bundleBytes = 40e9
	bundleEnd   = "KEDGEBDL"
	// taskTime is how long a store of 500 GB/s takes over a bundle that packs to half.
	taskTime = 40 * time.Millisecond
)

// node stands for an agent and its ranks. It says all that a real one would, and moves no data.
type node struct {
	swarm   *swarm
	hello   *pb.Hello
	ranks   []*pb.Span
	changed chan struct{}

	mu       sync.Mutex
	orders   *pb.Orders
	holdings map[uint64]*pb.Holding
	tasks    map[uint64]*pb.TaskReport
	run      string
	began    time.Time
	number   uint64
	seq      uint64
	step     int64
	written  int64 // to the store
	attempt  *pb.AttemptReport
	round    *pb.RoundReport
	received bool                  // a copy, since the last report
	awaited  func(*pb.Orders) bool // the swarm waits until this is true
}

func (n *node) Changed() <-chan struct{} { return n.changed }

// change edits the node and has it report.
func (n *node) change(edit func()) {
	n.mu.Lock()
	edit()
	n.mu.Unlock()
	select {
	case n.changed <- struct{}{}:
	default:
	}
}

func (n *node) Report() *pb.Report {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.received {
		n.received = false
		n.swarm.lastReport.Store(new(time.Now()))
	}
	report := &pb.Report{
		Holdings: slices.Collect(maps.Values(n.holdings)), Tasks: slices.Collect(maps.Values(n.tasks)),
		Usage: &pb.Usage{MemoryUsed: bundleBytes, MemoryCap: 2 * bundleBytes, StoreWritten: n.written},
	}
	if n.run == "" {
		return report
	}
	count := n.ranks[0].Count
	run := &pb.RunReport{
		Id: n.run, Job: "swarm", Size: n.swarm.size(), Number: n.number, Ranks: n.ranks, Connected: count, LowSeq: n.seq + 1,
		Active: true, ActiveForMs: time.Since(n.began).Milliseconds(), StateBytes: bundleBytes,
		Modes: []*pb.ModeCount{{Mode: "cow", Ranks: count}},
	}
	if n.attempt != nil {
		run.Attempts = []*pb.AttemptReport{n.attempt}
	}
	if n.round != nil {
		run.Rounds = []*pb.RoundReport{n.round}
	}
	report.Runs = []*pb.RunReport{run}
	return report
}

func (n *node) Obey(orders *pb.Orders) {
	n.mu.Lock()
	n.orders = orders
	news := len(orders.Drop) > 0
	for _, id := range orders.Drop {
		delete(n.holdings, id)
	}
	maps.DeleteFunc(n.tasks, func(id uint64, _ *pb.TaskReport) bool {
		return !slices.ContainsFunc(orders.Tasks, func(t *pb.Task) bool { return t.Id == id })
	})
	for _, t := range orders.Tasks {
		if n.tasks[t.Id] == nil {
			n.tasks[t.Id] = &pb.TaskReport{Id: t.Id}
			go n.work(t)
		}
	}
	if o := n.runOrders(orders); o != nil {
		n.number = o.Number
		if n.attempt != nil && outcome(o, n.attempt.Seq) != nil {
			n.attempt, news = nil, true
		}
	}
	n.check()
	n.mu.Unlock()
	if news {
		n.change(func() {})
	}
}

// work ends a task when its turn at the store is over, unless it has been cancelled.
// If checkpoints are to become durable, it takes no time, and leaves as much of a file as the leader looks at.
func (n *node) work(t *pb.Task) {
	report := &pb.TaskReport{Id: t.Id, Done: true, BytesDone: bundleBytes}
	if !n.swarm.config.Durable {
		n.swarm.store.Lock()
		defer n.swarm.store.Unlock()
		time.Sleep(taskTime)
	} else if t.Kind == pb.Task_DRAIN {
		if err := n.swarm.files.Put(context.Background(), t.StoreKey, strings.NewReader(bundleEnd)); err != nil {
			report.Error = err.Error()
		}
	}
	n.change(func() {
		if n.tasks[t.Id] != nil {
			n.tasks[t.Id], n.written = report, n.written+bundleBytes/2
		}
	})
}

func (n *node) check() {
	if n.awaited != nil && n.orders != nil && n.awaited(n.orders) {
		n.awaited = nil
		n.swarm.arrived <- struct{}{}
	}
}

func (n *node) runOrders(orders *pb.Orders) *pb.RunOrders {
	for _, o := range orders.Runs {
		if o.Id == n.run {
			return o
		}
	}
	return nil
}

func outcome(orders *pb.RunOrders, seq uint64) *pb.Outcome {
	for _, o := range orders.GetOutcomes() {
		if o.Seq == seq {
			return o
		}
	}
	return nil
}

func (n *node) call() {
	n.change(func() {
		n.seq, n.step = n.seq+1, n.step+1
		n.attempt, n.round = &pb.AttemptReport{Seq: n.seq, Step: n.step}, nil
	})
}

func (n *node) seal() {
	n.change(func() {
		id := rand.Uint64()
		root := sha256.Sum256(binary.LittleEndian.AppendUint64(nil, id))
		bundle := &pb.Bundle{Id: id, Root: root[:], Ranks: n.ranks, Bytes: bundleBytes}
		n.attempt = &pb.AttemptReport{Seq: n.seq, Step: n.step, Bundle: bundle}
		n.holdings[id] = &pb.Holding{Bundle: id, Root: root[:], Run: n.run, Seq: n.seq, InMemory: true, Lent: true}
	})
}

func (n *node) sync() {
	n.change(func() {
		h := n.holdings[n.attempt.Bundle.Id]
		n.holdings[h.Bundle] = &pb.Holding{Bundle: h.Bundle, Root: h.Root, Run: h.Run, Seq: h.Seq, Synced: true, InMemory: true}
	})
}

// send puts a copy of the sealed bundle on the node's partner.
func (n *node) send() {
	n.mu.Lock()
	holding, partners := n.holdings[n.attempt.Bundle.Id], n.orders.Partners
	n.mu.Unlock()
	// The voters are real agents, and would want real bytes.
	partner := n.swarm.nodes[(int(n.ranks[0].First/n.ranks[0].Count)+len(n.swarm.nodes)/2)%len(n.swarm.nodes)]
	if len(partners) > 0 && n.swarm.byName[partners[0].Name] != nil {
		partner = n.swarm.byName[partners[0].Name]
	}
	partner.change(func() { partner.holdings[holding.Bundle], partner.received = holding, true })
}
