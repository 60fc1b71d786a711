package bench

import (
	"context"
	"time"

	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/ops/plan"
)

const (
	rehearsalShare = 4 // the job is this many times as long as its rehearsal
	minRehearsal   = 4 // intervals
	predictionRuns = 1000
)

// rehearse measures the costs that `kedge plan` takes, in three short runs of their own:
// the steps alone, with checkpoints, and with failures that are well apart.
func (j *wholeJob) rehearse(ctx context.Context) (plan.Config, error) {
	report, steps, quiet := j.report, j.model.Steps, j.Config
	defer func() { j.report, j.model.Steps = report, steps }()
	quiet.Progress = nil
	intervals := max(minRehearsal, j.Schedule.Intervals/rehearsalShare)
	j.report, j.model.Steps = newReport("rehearsal", quiet), j.model.Every*int64(intervals)

	alone, err := j.alone(ctx)
	if err != nil {
		return plan.Config{}, err
	}
	saving, err := j.withKedge(ctx, nil, 0)
	if err != nil {
		return plan.Config{}, err
	}
	step := stepping(alone) / float64(j.model.Steps-1)
	pause, toSaved := j.mean("pause"), j.mean("time to saved")
	slowdown := max(0, (stepping(saving)-stepping(alone))/float64(intervals-1)-pause)

	failures := make([]failure, intervals)
	for i := range failures {
		failures[i] = failure{seconds(2*step*float64(j.model.Every) + toSaved), j.random.IntN(j.ranks())}
	}
	if _, err := j.withKedge(ctx, failures, 0); err != nil {
		return plan.Config{}, err
	}
	restore := max(j.mean("restore"), report.Figure(floorMemcpy).Median)
	state := float64(j.stateBytes()) / float64(j.Nodes)
	c := plan.Config{
		Nodes: j.Nodes, RackSize: j.Nodes / j.Racks, State: int64(state), Diskless: j.Diskless,
		Pause: seconds(pause), Slowdown: seconds(slowdown), Relaunch: seconds(max(0, j.mean("fault to first new step")-restore-step)),
		MemoryRate: int64(state / restore), NetworkRate: int64(state / report.Figure(floorSocket).Median),
		DiskRate: int64(2 * state / max(toSaved, time.Millisecond.Seconds())), StoreRate: j.StoreRate,
		Compression: max(1, report.Figure(floorStoreWrite).Median/max(j.mean("one drain"), time.Millisecond.Seconds())),
		RestoreWait: outage, Keep: 2, KeepDurable: 2, Copies: 2, Runs: predictionRuns, Seed: j.Seed,
	}
	if j.Diskless {
		c.NetworkRate = c.DiskRate / 2
	}
	report.add("rehearsal: pause", Seconds, pause)
	report.add("rehearsal: slowdown", Seconds, slowdown)
	report.add("rehearsal: time to saved", Seconds, toSaved)
	report.add("rehearsal: relaunch", Seconds, c.Relaunch.Seconds())
	report.add("rehearsal: restore", Seconds, restore)
	report.note("kedge plan --nodes %d --rack-size %d --state %d --pause %v --slowdown %v --relaunch %v --memory-rate %q --network-rate %q --disk-rate %q --store-rate %q --compression %.2f --diskless=%t",
		c.Nodes, c.RackSize, c.State, c.Pause, c.Slowdown, c.Relaunch, units.Rate(c.MemoryRate), units.Rate(c.NetworkRate), units.Rate(c.DiskRate), units.Rate(c.StoreRate), c.Compression, c.Diskless)
	return c, nil
}

// predict has `kedge plan` simulate the run that has just ended. Of that run it is told
// only how often nodes died, since a few dozen failures fall far from their mean rate.
func (j *wholeJob) predict(ctx context.Context, c plan.Config) error {
	c.Work, c.Interval = seconds(j.ideal), seconds(j.ideal/float64(j.Schedule.Intervals))
	if failures := j.last("failures"); failures > 0 {
		c.NodeFailure = seconds(j.last("real time") / failures)
	}
	predicted, err := plan.Make(ctx, c)
	if err != nil {
		j.report.note("kedge plan has no prediction: %v", err)
		return nil
	}
	j.report.add("plan: runtime lost", Percent, predicted.Lost.Total)
	j.report.add("plan: of that, checkpoints", Percent, predicted.Lost.Pauses+predicted.Lost.Slowdown)
	j.report.add("plan: of that, work redone", Percent, predicted.Lost.Redone)
	j.report.add("plan: of that, resuming", Percent, predicted.Lost.Resuming)
	j.report.add("plan: fallbacks", Count, predicted.Fallbacks)
	return nil
}

// stepping returns the seconds from a run's first step to its end.
func stepping(log *ocean.Log) float64 {
	return log.Last(ocean.Finished).Time.Sub(log.Last(ocean.Stepped).Time).Seconds()
}

// mean is what adds up to time lost, where a median would leave out the slow cases.
func (j *wholeJob) mean(figure string) (mean float64) {
	samples := j.report.Figure(figure).Samples
	for _, sample := range samples {
		mean += sample / float64(len(samples))
	}
	return mean
}

func (j *wholeJob) last(figure string) float64 {
	samples := j.report.Figure(figure).Samples
	return samples[len(samples)-1]
}

func seconds(s float64) time.Duration {
	return time.Duration(s * float64(time.Second)).Round(time.Microsecond)
}
