package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/lab/figures"
	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch"
	"halyard.example/kedge/internal/launch/local"
)

// Schedule is the length of a job, and its failures.
type Schedule struct {
	Intervals int `json:"intervals"`
	Failures  int `json:"failures"`
	// NodeFailure, if it is set, replaces Failures: nodes die at random, as `kedge plan`
	// assumes, with this mean time between them.
	NodeFailure time.Duration `json:"node_failure_ns,omitempty"`
	Baseline    bool          `json:"baseline"` // also run with blocking file-per-rank writes
}

// failure kills the node of a rank, some time after a launch's first step.
type failure struct {
	after time.Duration
	rank  int
}

// wholeJob is the Job benchmark at work.
type wholeJob struct {
	*bench
	model    ocean.Config
	random   *rand.Rand
	failures []failure
	ideal    float64 // seconds for the same steps alone
	digest   string
}

// Job measures runtime lost: the ocean model runs under the launcher while nodes
// die on a seeded schedule, and one drain takes 6.7 intervals. The same schedule
// then meets blocking file-per-rank writes, at their own best interval. A shorter
// rehearsal before it measures what `kedge plan` needs to know.
func Job(ctx context.Context, cfg Config) (*Report, error) {
	if s := cfg.Schedule; s.Intervals < 1 || s.Failures < 0 || s.NodeFailure < 0 {
		return nil, errcode.New(errcode.Invalid, "--intervals must be positive, and --failures and --node-failure cannot be negative")
	} else if s.NodeFailure > 0 && s.NodeFailure < max(cfg.Step, time.Second) {
		return nil, errcode.New(errcode.Invalid, "the job would hardly get anywhere; make --node-failure at least --step, and 1s")
	} else if s.NodeFailure > 0 {
		cfg.Schedule.Failures, cfg.Schedule.Baseline = 0, false
	}
	// The rate is set by the state's size in memory, as it is for a library that does not compress.
	if err := cfg.complete(time.Duration(ocean.DrainIntervals * float64(cfg.Step))); err != nil {
		return nil, err
	}
	shape := func(setup *local.Config) { setup.Spares = spares }
	return run(ctx, "job", cfg, shape, func(b *bench, ctx context.Context) error {
		j := &wholeJob{bench: b, model: ocean.Defaults(), random: rand.New(rand.NewPCG(cfg.Seed, 0))}
		if err := b.withTeam(ctx, func(t *team) error { return t.floors(floorMemcpy, floorSocket, floorDiskWrite, floorStoreWrite) }); err != nil {
			return err
		}
		if err := j.calibrate(ctx); err != nil {
			return err
		}
		for range b.Repeats {
			if err := j.repeat(ctx); err != nil {
				return err
			}
		}
		b.report.compare("runtime lost", "baseline: runtime lost")
		return nil
	})
}

// calibrate finds how many steps make an interval.
func (j *wholeJob) calibrate(ctx context.Context) error {
	j.model.Grid, j.model.Mode = ocean.GridOfBytes(j.stateBytes(), j.Seed), ocean.None
	for j.model.Steps = 4; ; j.model.Steps *= 2 {
		log, err := ocean.RunOn(ctx, j.cluster, j.place, j.model)
		if err != nil {
			return err
		}
		if took := log.Last(ocean.Finished).Time.Sub(log.Last(ocean.Stepped).Time); took > j.Step/2 {
			j.model.Every = max(1, (j.model.Steps-1)*int64(j.Step)/int64(took))
			j.model.Steps = j.model.Every * int64(j.Schedule.Intervals)
			return nil
		}
	}
}

func (j *wholeJob) repeat(ctx context.Context) error {
	costs, err := j.rehearse(ctx)
	if err != nil {
		return err
	}
	if _, err := j.alone(ctx); err != nil {
		return err
	}
	j.failures = nil
	for range j.Schedule.Failures {
		j.failures = append(j.failures, failure{time.Duration((0.5 + j.random.Float64()) * float64(j.meanGap())), j.random.IntN(j.ranks())})
	}
	if _, err := j.withKedge(ctx, j.failures, j.Schedule.NodeFailure); err != nil {
		return err
	}
	if j.Schedule.NodeFailure > 0 {
		return j.predict(ctx, costs)
	} else if j.Schedule.Baseline {
		return j.withFiles(ctx)
	}
	return nil
}

// alone runs the steps with no checkpoints, for their time and their answer.
func (j *wholeJob) alone(ctx context.Context) (*ocean.Log, error) {
	plain, began := j.model, time.Now()
	plain.Mode = ocean.None
	log, err := ocean.RunOn(ctx, j.cluster, j.place, plain)
	if err != nil {
		return nil, err
	}
	end := log.Last(ocean.Finished)
	j.ideal, j.digest = end.Time.Sub(began).Seconds(), end.Digest
	j.report.add("the same steps alone", Seconds, j.ideal)
	return log, nil
}

func (j *wholeJob) meanGap() time.Duration {
	return time.Duration(j.ideal / float64(j.Schedule.Failures+1) * float64(time.Second))
}

// finish checks a run's answer, and reports its runtime lost.
func (j *wholeJob) finish(prefix string, began time.Time, log *ocean.Log) error {
	end := log.Last(ocean.Finished)
	if end.Digest != j.digest {
		return fmt.Errorf("%sthe job ended with digest %q, and the same steps alone with %q", prefix, end.Digest, j.digest)
	}
	took := end.Time.Sub(began).Seconds()
	j.report.add(prefix+"real time", Seconds, took)
	j.report.add(prefix+"runtime lost", Percent, 100*(1-j.ideal/took))
	for _, call := range log.Events(ocean.Checkpoint) {
		j.report.add(prefix+"pause", Seconds, call.Seconds)
	}
	return nil
}

// withKedge runs the job under the launcher, and leaves a fresh cluster behind.
func (j *wholeJob) withKedge(ctx context.Context, scheduled []failure, randomGap time.Duration) (*ocean.Log, error) {
	s, model := newSaboteur(ctx, j, scheduled, randomGap), j.model
	model.Mode = j.Mode
	log, began := &ocean.Log{OnEvent: s.onModel}, time.Now()
	var stderr bytes.Buffer
	result, err := launch.Run(ctx, launch.Config{
		Command: append([]string{j.cluster.Binary()}, model.Args()...), Ranks: j.ranks(), Spares: spares,
		LocalDir: j.cluster.Dir(), Kedge: j.cluster.Binary(),
		Env: []string{local.RankThreads}, Stdout: log, Stderr: &stderr, OnEvent: s.onLaunch,
	})
	if err == nil && result.Outcome != launch.Finished {
		err = fmt.Errorf("the job %v\n%s", result, &stderr)
	}
	if err := errors.Join(err, s.retire()); err != nil {
		return nil, err
	}
	status, err := j.cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, event := range status.GetEvents() {
		switch event.GetKind() {
		case "saved":
			j.report.add("time to saved", Seconds, figures.Took(event))
		case "durable":
			j.report.add("one drain", Seconds, figures.Took(event))
		}
	}
	for _, event := range log.Events(ocean.Skipped) {
		j.report.note("skipped: %s", event.Detail)
	}
	j.report.add("skips", Count, float64(len(log.Events(ocean.Skipped))))
	j.noteMemory()
	if err := errors.Join(j.finish("", began, log), j.cluster.Down(), j.cluster.Wipe("all", "store")); err != nil {
		return nil, err
	}
	j.cluster, err = local.Up(ctx, j.setup)
	return log, err
}

// withFiles gives the baseline every advantage: Young's interval, and a
// relaunch at the very moment of each failure.
func (j *wholeJob) withFiles(ctx context.Context) error {
	model := j.model
	model.Mode = ocean.Files
	best := math.Sqrt(2 * j.report.Figure(floorStoreWrite).Median * j.meanGap().Seconds())
	model.Every = max(1, int64(best/j.ideal*float64(model.Steps)))
	stepped := make(chan struct{}, 1+len(j.failures))
	log, began := &ocean.Log{OnEvent: func(event ocean.Event) {
		if event.Kind == ocean.Stepped {
			stepped <- struct{}{}
		}
	}}, time.Now()
	for launched := 0; log.Last(ocean.Finished).Kind == ""; launched++ {
		ranks, err := ocean.Start(ctx, j.cluster, j.place, model, log)
		if err != nil {
			return err
		}
		var strike <-chan time.Time
		select {
		case <-ranks.Done():
		case <-stepped:
			if launched < len(j.failures) {
				strike = time.After(j.failures[launched].after)
			}
		}
		select {
		case <-strike:
			ranks.Kill()
		case <-ranks.Done():
			if err := ranks.Wait(); err != nil {
				return err
			}
		}
	}
	j.report.add("baseline: failures", Count, float64(len(log.Events(ocean.Stepped))-1))
	return j.finish("baseline: ", began, log)
}
