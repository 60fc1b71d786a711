package scale

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/figures"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/lab/s3server"
	"halyard.example/kedge/internal/launch/local"
)

// usage returns each agent's resident megabytes and processor seconds.
func (b *bench) usage() (memory, cpu []float64, err error) {
	for node := range b.Nodes {
		process, err := procfs.NewProc(b.cluster.Pid(node))
		if err != nil {
			return nil, nil, err
		}
		stat, err := process.Stat()
		if err != nil {
			return nil, nil, err
		}
		memory, cpu = append(memory, float64(stat.ResidentMemory())/1e6), append(cpu, stat.CPUTime())
	}
	return memory, cpu, nil
}

func mean(samples []float64) (sum float64) {
	for _, s := range samples {
		sum += s / float64(len(samples))
	}
	return sum
}

func (b *bench) idle() error {
	const watched = 20 * time.Second
	_, before, err := b.usage()
	if err != nil {
		return err
	}
	rpc.Sleep(b.ctx, watched)
	memory, cpu, err := b.usage()
	if err != nil {
		return err
	}
	for i := range cpu {
		cpu[i] = 100 * (cpu[i] - before[i]) / watched.Seconds()
	}
	b.say("an idle agent", "%.0f MB and %.2f%% of a core on average; the leader %.0f MB and %.0f%%", mean(memory), mean(cpu), slices.Max(memory), slices.Max(cpu))
	return nil
}

// steady watches the job save faster than the store can drain.
func (b *bench) steady() error {
	began := time.Now()
	if err := b.launch(); err != nil {
		return err
	}
	first, err := b.await("durable", 1, began, nil)
	if err != nil {
		return err
	}
	early, _, err := b.usage()
	before, countErr := s3server.ReadCounters(b.ctx, b.cluster.Store())
	if err = errors.Join(err, countErr); err != nil {
		return err
	}
	var last *pb.Status
	var oldest time.Duration
	from := time.Now()
	_, err = b.await("durable", len(first)+b.Drains, began, func(status *pb.Status) {
		last = status
		if i := slices.IndexFunc(status.Checkpoints, func(k *pb.CheckpointInfo) bool { return k.Id == status.Floor }); i >= 0 {
			oldest = max(oldest, time.Since(time.UnixMilli(status.Checkpoints[i].TakenUnixMs)))
		}
	})
	late, _, usageErr := b.usage()
	after, countErr := s3server.ReadCounters(b.ctx, b.cluster.Store())
	if err = errors.Join(err, usageErr, countErr); err != nil {
		return err
	}
	var pauses, drains []float64
	for _, e := range eventsSince(last, "saved", began) {
		pauses = append(pauses, float64(e.PauseUs)/1e6)
	}
	for _, e := range eventsSince(last, "durable", began) {
		drains = append(drains, figures.Took(e))
	}
	b.say("slowest rank's pause", "median %s, p99 %s, over %d checkpoints", figures.Seconds(figures.Median(pauses)), figures.Seconds(figures.Quantile(pauses, 0.99)), len(pauses))
	b.saySaves("time to saved", last, began)
	b.say("an agent's memory", "%.0f MB on average after the first drain, %.0f MB after the last", mean(early), mean(late))
	b.say("the store", "%.0f%% of its rate; the newest durable was at most %.0f s old, and two drains and an interval are %.0f s",
		100*float64(after.BytesWritten-before.BytesWritten)/time.Since(from).Seconds()/float64(b.Rate), oldest.Seconds(), 2*slices.Max(drains)+b.Interval.Seconds())
	return nil
}

func (b *bench) saySaves(name string, status *pb.Status, since time.Time) {
	var took []float64
	for _, e := range eventsSince(status, "saved", since) {
		took = append(took, figures.Took(e))
	}
	b.say(name, "median %s, longest %s; %d saved, %d skipped",
		figures.Seconds(figures.Median(took)), figures.Seconds(slices.Max(took)), len(took), len(eventsSince(status, "skipped", since)))
}

// slowNode lets one agent run for a tenth of the time.
func (b *bench) slowNode() error {
	node, began := b.Nodes/2+1, time.Now()
	return b.harm(history.Freeze, []string{local.NodeName(node)}, func() error {
		var last *pb.Status
		end := b.cluster.Ration(node, 10)
		_, err := b.await("saved", 4, began, func(status *pb.Status) { last = status })
		if err = errors.Join(err, end()); err == nil {
			b.saySaves("with one slow node", last, began)
		}
		return err
	})
}
