package chaos

import (
	"context"
	"time"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/launch/local"
)

func readAheadScenarios() []scenario {
	const link = "200mbit"
	return []scenario{
		{name: "read-ahead", script: troubledReadAhead, linkRate: link},
		{name: "read-ahead-reshard", script: troubledReadAhead, linkRate: link, reshards: true},
	}
}

// spoilWhatIsRead damages each node's memory, once it has a buffer to read into.
func spoilWhatIsRead(r *runner) {
	for _, node := range r.nodes {
		r.owed("buffers to damage", 0, func(ctx context.Context) error {
			for len(buffersOf(r, node)) == 0 && ctx.Err() == nil {
				r.sleep(5 * time.Millisecond)
			}
			return ctx.Err()
		})
		spoilMemory(r, node)
	}
}

// troubledReadAhead strikes while nodes read ahead, from each other or from the store. Their restore must be exact all the same.
func troubledReadAhead(r *runner) {
	for _, c := range []struct {
		fromStore bool
		strike    func()
	}{
		{false, func() { r.wipe(r.aRack()...) }},
		{false, func() { spoil(r, pick(r, damages), r.nodes...); spoilWhatIsRead(r) }},
		{true, func() { spoilWhatIsRead(r) }},
		{true, func() { r.stopStore(history.Kill) }},
		{true, func() { r.kill(r.leader()...) }},
	} {
		r.steps(2)
		id := r.drain()
		if awaitSynced(r, id); c.fromStore {
			r.reallocate(r.emptyDisks)
		}
		// Every node reads every shard, so that the ranks find theirs wherever they are launched.
		size := uint32(r.ranks)
		if r.reshards {
			size++
		}
		command := &pb.Command{Verb: pb.Command_STAGE, Size: size, AfterRun: r.job.run}
		for _, node := range r.nodes {
			command.Stages = append(command.Stages, &pb.Stage{Node: local.NodeName(node), Ranks: []*pb.Span{{Count: size, Stride: 1}}})
		}
		r.owed("the order to read ahead", 0, func(ctx context.Context) error {
			_, err := r.cluster.Do(ctx, command)
			return err
		})
		r.sleep(r.upTo(300 * time.Millisecond))
		c.strike()
		r.heal()
		whole(r, id, func() { r.steps(0) })
	}
	r.conclude()
}
