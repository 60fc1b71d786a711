package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/launch/local"
)

// slowdown is how many times slower a straggler is.
const slowdown = 10

// straggler is a way in which one node is slow. Its begin returns the function that ends it.
type straggler struct {
	name      string
	fromSaved bool // it starts only when the checkpoint is saved
	begin     func(context.Context) (end func() error, err error)
}

// Stragglers measures time to saved and to durable with one partner, disk or
// drainer at a tenth of its speed. The ranks fill one rack, and two more racks
// only hold copies: a node that is slow to send its own state cannot be bypassed.
func Stragglers(ctx context.Context, cfg Config) (*Report, error) {
	cfg.Racks = 3
	if err := cfg.complete(drainSteps * cfg.Step); err != nil {
		return nil, err
	}
	shape := func(setup *local.Config) { setup.RackSizes = []int{cfg.Nodes, cfg.Nodes, cfg.Nodes} }
	return run(ctx, "stragglers", cfg, shape, func(b *bench, ctx context.Context) error {
		b.report.note("each of the 3 racks has %d nodes, and only those of rack0 have ranks", b.Nodes)
		return b.withTeam(ctx, func(t *team) error { return t.measureStragglers(ctx) })
	})
}

func (t *team) measureStragglers(ctx context.Context) error {
	if err := t.floors(floorSocket, floorDiskWrite, floorStoreWrite); err != nil {
		return err
	}
	if _, err := t.ask(request{Op: opOpen}); err != nil {
		return err
	}
	cases := []straggler{
		{"normal", false, func(context.Context) (func() error, error) { return func() error { return nil }, nil }},
		{"slow partner", false, t.slowPartner},
		{"slow drainer", true, t.slowDrainer},
	}
	if !t.Diskless {
		throttle, err := newDiskThrottle(t.cluster.Dir())
		if err != nil {
			t.report.note("a slow disk was not measured: %v", err)
		} else {
			defer throttle.remove()
			cases = append(cases, straggler{"slow disk", false, func(ctx context.Context) (func() error, error) { return t.slowDisk(ctx, throttle) }})
		}
	}
	if _, err := t.save(); err != nil {
		return err
	}
	if err := t.drain(ctx); err != nil {
		return err
	}
	for range t.Repeats {
		for _, c := range cases {
			if err := t.measureStraggler(ctx, c); err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
		}
	}
	for _, c := range cases[1:] {
		t.report.compare("to saved, "+c.name, "to saved, normal")
		t.report.compare("to durable, "+c.name, "to durable, normal")
	}
	return nil
}

func (t *team) measureStraggler(ctx context.Context, c straggler) (err error) {
	var checkpoint saved
	if c.fromSaved {
		if checkpoint, err = t.save(); err != nil {
			return err
		}
	}
	end, err := c.begin(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, end()) }()
	if !c.fromSaved {
		if checkpoint, err = t.save(); err != nil {
			return err
		}
		t.report.add("to saved, "+c.name, Seconds, checkpoint.toSaved())
	}
	if err := t.drain(ctx); err != nil {
		return err
	}
	t.report.add("to durable, "+c.name, Seconds, time.Since(checkpoint.began()).Seconds())
	return nil
}

// slowPartner picks the first partner of a node with ranks, unless that leads.
func (b *bench) slowPartner(ctx context.Context) (func() error, error) {
	status, err := b.cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	owner := slices.IndexFunc(status.GetNodes(), func(n *pb.NodeStatus) bool {
		return len(n.GetRanks()) > 0 && len(n.GetPartners()) > 0 && n.GetPartners()[0] != status.GetLeader()
	})
	if owner < 0 {
		return nil, errors.New("every node's first partner is the leader")
	}
	name := status.GetNodes()[owner].GetPartners()[0]
	node := slices.IndexFunc(b.cluster.Nodes(), func(n local.Node) bool { return n.Name == name })
	return b.cluster.Ration(node, slowdown), nil
}

func (b *bench) slowDrainer(ctx context.Context) (func() error, error) {
	node, err := b.follower(ctx)
	if err != nil {
		return nil, err
	}
	return b.cluster.Ration(node, slowdown), nil
}

// slowDisk lets one owner write a tenth as fast as it did in the disk's floor.
func (b *bench) slowDisk(ctx context.Context, throttle *diskThrottle) (func() error, error) {
	node, err := b.follower(ctx)
	if err != nil {
		return nil, err
	}
	rate := float64(b.stateBytes()) / float64(b.Nodes) / b.report.Figure(floorDiskWrite).Median / slowdown
	return throttle.limit(b.cluster.Pid(node), int64(rate))
}
