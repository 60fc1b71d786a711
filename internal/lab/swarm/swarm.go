// Package swarm measures the control plane. Five real agents form the Raft group,
// and this process runs thousands of members with the real sessions, each over its
// own TLS connection. Only their data path is left out.
package swarm

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/store"
)

const (
	// Each member that starts takes a thread while it syncs its directory.
	wave = 1024
	// stepTimeout bounds each wait for all nodes.
	stepTimeout = 2 * time.Minute
)

type swarm struct {
	config  Config
	nodes   []*node
	byName  map[string]*node
	arrived chan struct{}
	runs    int
	// store takes one bundle at a time.
	store sync.Mutex
	files store.Store
	// lastReport is when a node last began to report a partner's copy.
	lastReport atomic.Pointer[time.Time]
}

func (s *swarm) size() uint32 { return uint32(s.config.Nodes * s.config.RanksPerNode) }

// join starts the members, a wave at a time. They run until ctx ends.
func (s *swarm) join(ctx context.Context, members *errgroup.Group, voters *local.Cluster) error {
	status, err := voters.Status(ctx)
	if err != nil {
		return err
	}
	st, err := store.Open(voters.Store())
	if err != nil {
		return err
	}
	s.files = st
	tls, err := creds.Load(ctx, st)
	if err != nil {
		return err
	}
	for i := range s.config.Nodes {
		// Only the first node of a rack is ever asked to vote, which halves the descriptors needed.
		var listener net.Listener = newDeaf()
		if i%s.config.RackSize == 0 {
			if listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
				return err
			}
		}
		n := &node{
			swarm: s, changed: make(chan struct{}, 1), holdings: map[uint64]*pb.Holding{}, tasks: map[uint64]*pb.TaskReport{},
			ranks: []*pb.Span{{First: uint32(i * s.config.RanksPerNode), Count: uint32(s.config.RanksPerNode), Stride: 1}},
			hello: &pb.Hello{
				Name: fmt.Sprintf("swarm%05d", i), Domain: fmt.Sprintf("swarm-rack%03d", i/s.config.RackSize), ControlAddress: listener.Addr().String(),
				DataAddress: "127.0.0.1:1", Allocation: status.Nodes[0].Hello.Allocation, Settings: status.Settings,
			},
		}
		s.nodes, s.byName[n.hello.Name] = append(s.nodes, n), n
		config := cluster.Config{
			Hello: n.hello, Listener: listener, Store: st, TLS: tls, Clock: new(tick.Clock), Log: slog.New(slog.DiscardHandler),
			Dir: filepath.Join(voters.Dir(), "swarm", n.hello.Name),
		}
		members.Go(func() error { return cluster.Run(ctx, config, n) })
		if len(s.nodes)%wave == 0 {
			if _, err := s.timed(ctx, func(*node) {}, func(*node, *pb.Orders) bool { return true }); err != nil {
				return err
			}
		}
	}
	return nil
}

// timed does something on every node, and returns how long it then takes until
// the orders of all of them pass a test.
func (s *swarm) timed(ctx context.Context, do func(*node), test func(*node, *pb.Orders) bool) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	start := time.Now()
	for _, n := range s.nodes {
		do(n)
		n.mu.Lock()
		n.awaited = func(orders *pb.Orders) bool { return test(n, orders) }
		n.check()
		n.mu.Unlock()
	}
	for done := range s.nodes {
		select {
		case <-s.arrived:
		case <-ctx.Done():
			return 0, fmt.Errorf("only %d of %d nodes got their answer: %w", done, len(s.nodes), context.Cause(ctx))
		}
	}
	return time.Since(start), nil
}

// restore starts a new run, and returns how long the leader took to tell every node what to read.
func (s *swarm) restore(ctx context.Context) (time.Duration, error) {
	s.runs++
	run, began := fmt.Sprint("run", s.runs), time.Now()
	choice := func(n *node, orders *pb.Orders) *pb.Choice {
		if choices := n.runOrders(orders).GetChoices(); len(choices) > 0 {
			return choices[0]
		}
		return nil
	}
	plan, err := s.timed(ctx, func(n *node) {
		n.change(func() { n.run, n.began, n.number, n.seq, n.round = run, began, 0, 0, &pb.RoundReport{} })
	}, func(n *node, orders *pb.Orders) bool {
		c := choice(n, orders)
		return c != nil && (s.runs == 1 || len(c.Sources) == 1 && len(c.Sources[0].Holders) >= 2)
	})
	if err != nil || s.runs == 1 {
		return plan, err
	}
	_, err = s.timed(ctx, func(n *node) {
		n.change(func() { n.round = &pb.RoundReport{Restored: n.ranks[0].Count} })
	}, func(n *node, orders *pb.Orders) bool { return choice(n, orders).GetRestored() })
	return plan, err
}

// spread has the nodes do something one after another, within a span.
func (s *swarm) spread(span time.Duration, do func(*node)) func(*node) {
	start, done := time.Now(), 0
	return func(n *node) {
		done++
		time.Sleep(time.Until(start.Add(span * time.Duration(done) / time.Duration(len(s.nodes)))))
		do(n)
	}
}

// save takes a checkpoint, each of whose four stages lasts for span. It returns the
// times from the report of the last copy until the first node has heard "saved", and until all have.
func (s *swarm) save(ctx context.Context, span time.Duration) (first, all time.Duration, err error) {
	for _, stage := range []func(*node){(*node).call, (*node).seal, (*node).sync} {
		do := s.spread(span, stage)
		for _, n := range s.nodes {
			do(n)
		}
	}
	heard := sync.OnceValue(time.Now)
	_, err = s.timed(ctx, s.spread(span, (*node).send), func(n *node, orders *pb.Orders) bool {
		return outcome(n.runOrders(orders), n.seq).GetId() != 0 && !heard().IsZero()
	})
	if err != nil {
		return 0, 0, err
	}
	last := *s.lastReport.Load()
	return heard().Sub(last), time.Since(last), nil
}
