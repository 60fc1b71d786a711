package scale

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

// launch starts a new run, whose ranks fill the nodes in order.
func (b *bench) launch(flags ...string) (err error) {
	b.stopRanks()
	b.launches++
	argv := append([]string{
		b.cluster.Binary(), "chaos", "rank", "--history", b.historyPath(), "--run", fmt.Sprint("run", b.launches), "--size", fmt.Sprint(b.Nodes * b.RanksPerNode),
		"--bytes", fmt.Sprint(b.Bytes), "--even", "--pace", b.Interval.String(),
	}, flags...)
	b.ranks, err = b.cluster.StartRanks(b.ctx, b.cluster.Placement(b.Nodes*b.RanksPerNode, 0), argv, func(rank int, cmd *exec.Cmd) error {
		cmd.Args = append(cmd.Args, "--rank", fmt.Sprint(rank), "--node", local.NodeName(rank/b.RanksPerNode))
		cmd.Env, cmd.Stdout = append(cmd.Env, local.RankThreads), nil
		return nil
	})
	return err
}

func (b *bench) stopRanks() {
	if b.ranks != nil {
		b.ranks.Kill()
	}
}

// await returns the events of a kind that have come since a time, once there are count of them.
// "a|b" is either kind. It calls each, if set, with every status that it sees.
func (b *bench) await(kind string, count int, since time.Time, each func(*pb.Status)) ([]*pb.Event, error) {
	ctx, cancel := context.WithTimeout(b.ctx, time.Minute+time.Duration(count+2)*3*b.drainTime())
	defer cancel()
	for {
		status, err := b.cluster.Status(ctx)
		if err != nil {
			return nil, fmt.Errorf("wait for %d %q events: %w", count, kind, err)
		}
		if each != nil {
			each(status)
		}
		if events := eventsSince(status, kind, since); len(events) >= count {
			return events, nil
		}
		rpc.Sleep(ctx, 250*time.Millisecond)
	}
}

func eventsSince(status *pb.Status, kind string, since time.Time) []*pb.Event {
	return slices.DeleteFunc(slices.Clone(status.Events), func(e *pb.Event) bool {
		return !slices.Contains(strings.Split(kind, "|"), e.Kind) || e.UnixMs < since.UnixMilli()
	})
}

// harm records a fault on some nodes for as long as work lasts.
func (b *bench) harm(harm history.Harm, nodes []string, work func() error) error {
	began := b.record.Now()
	err := work()
	for _, node := range nodes {
		b.record.End(history.Event{Op: history.Fault, Harm: harm, Node: node, Call: began})
	}
	return err
}

func (b *bench) nodesOf(racks ...string) (names []string) {
	for _, n := range b.cluster.Nodes() {
		if len(racks) == 0 || slices.Contains(racks, n.Rack) {
			names = append(names, n.Name)
		}
	}
	return names
}
