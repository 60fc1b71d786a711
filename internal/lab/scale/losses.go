package scale

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/figures"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/lab/s3server"
)

const victim = "rack1"

func (b *bench) loseRack() error { return b.lose("a rack lost", victim) }

func (b *bench) losePair() error {
	status, err := b.cluster.Status(b.ctx)
	if err != nil {
		return err
	}
	find := func(match func(*pb.Hello) bool) *pb.NodeStatus {
		return status.Nodes[slices.IndexFunc(status.Nodes, func(n *pb.NodeStatus) bool { return match(n.Hello) })]
	}
	partner := find(func(h *pb.Hello) bool { return h.Domain == victim }).Partners[0]
	return b.lose("it and its partner", victim, find(func(h *pb.Hello) bool { return h.Name == partner }).Hello.Domain)
}

// lose destroys racks while a checkpoint is in flight, and resumes on empty nodes in their place.
func (b *bench) lose(name string, racks ...string) error {
	if _, err := b.await("saved", 2, time.Now(), nil); err != nil {
		return err
	}
	var status *pb.Status
	for status.GetRun().GetOpenAttempts() == 0 {
		answer, err := b.cluster.Do(b.ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: true})
		if err != nil {
			return err
		}
		status = answer.Status
	}
	before, err := s3server.ReadCounters(b.ctx, b.cluster.Store())
	if err != nil {
		return err
	}
	struck := time.Now()
	var restores []*pb.Event
	err = b.harm(history.Wipe, b.nodesOf(racks...), func() (err error) {
		if err = errors.Join(b.cluster.Wipe(racks...), b.cluster.Start(b.ctx, racks...), b.launch()); err == nil {
			restores, err = b.await("restore", 1, struck, nil)
		}
		return err
	})
	after, countErr := s3server.ReadCounters(b.ctx, b.cluster.Store())
	if err = errors.Join(err, countErr); err != nil {
		return err
	}
	restore := restores[0]
	b.say(name, "%s restored in %.1f s from the fault: step %d, with %d saved and %d durable before; %s; the store counted %v read",
		strings.Join(racks, "+"), time.UnixMilli(restore.UnixMs).Sub(struck).Seconds(), restore.Step,
		newest(status, "saved", "durable"), newest(status, "durable"), figures.Tiers(restore.Tiers), units.Size(after.BytesRead-before.BytesRead))
	return nil
}

func newest(status *pb.Status, states ...string) (step int64) {
	for _, k := range status.Checkpoints {
		if slices.Contains(states, k.State) {
			step = k.Step
		}
	}
	return step
}

// coldRestores reads the store onto empty nodes, with the leader's slots and then with one for everybody.
func (b *bench) coldRestores() error {
	if _, err := b.await("saved", 1, time.Now(), nil); err != nil {
		return err
	}
	b.stopRanks()
	if _, err := b.cluster.Do(b.ctx, &pb.Command{Verb: pb.Command_DRAIN, Wait: true}); err != nil {
		return err
	}
	if err := b.coldRestore("cold restore", "restore"); err != nil {
		return err
	}
	// Without slots a stream can wait longer for its turn than a local cluster's short restore wait.
	return b.coldRestore("  with no admission", "restore|restore-failed", "--store-slots", fmt.Sprint(b.Nodes), "--restore-wait", "1m")
}

func (b *bench) coldRestore(name, outcomes string, agentArgs ...string) error {
	restore, err := b.restoreOnEmptyNodes(outcomes, agentArgs...)
	if err != nil {
		return err
	}
	if restore.Kind == "restore-failed" {
		b.say(name, "failed: %s", restore.Detail)
		return nil
	}
	counters, err := s3server.ReadCounters(b.ctx, b.cluster.Store())
	if err != nil {
		return err
	}
	b.say(name, "%s; it sent %.2f times the state, to at most %d at once",
		b.share(figures.Took(restore)), float64(counters.BytesRead)/float64(b.Bytes)/float64(b.Nodes), counters.PeakClients)
	return b.ranks.Wait()
}
