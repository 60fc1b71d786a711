package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"halyard.example/kedge/bench/internal/table"
)

type samples map[string][]float64

func (t *site) collect(ctx context.Context, task string, intervalSteps int) (samples, error) {
	seen := samples{}
	return seen, t.launch(ctx, task, intervalSteps, func(name string, value float64) bool {
		seen[name] = append(seen[name], value)
		return true
	})
}

func measurePace(ctx context.Context, t *site, result figures) error {
	seen, err := t.collect(ctx, "pace", 3)
	if err == nil {
		result["step_time"] = seen["step_time"][0]
	}
	return err
}

func measureCosts(ctx context.Context, t *site, result figures) error {
	seen, err := t.collect(ctx, "costs", t.intervalSteps)
	if err != nil {
		return err
	}
	for _, name := range []string{"first_pause", "pause", "saved"} {
		result[name] = table.Median(seen[name])
	}
	result["cost"], result["taken"] = table.Mean(seen["interval"])-slices.Min(seen["base"]), table.Mean(seen["taken"])
	result["max_pause"] = slices.Max(slices.Concat(seen["first_pause"], seen["warm_up_pause"], seen["pause"]))
	if t.system.floor {
		return nil
	}
	held, err := t.memoryHeld()
	if err != nil {
		return err
	}
	result["memory"] = held / float64(t.Bytes) / float64(t.Ranks)
	restore := func(name string) error {
		restored, err := t.collect(ctx, "restore", 0)
		if err != nil {
			return err
		}
		if got, want := restored["last_step"][0], seen["last_step"][0]; got != want {
			return fmt.Errorf("%s gave step %v, not %v", name, got, want)
		}
		result[name] = restored["restore"][0]
		return nil
	}
	if err := restore("restore_local"); err != nil {
		return err
	}
	if err := t.replace(ctx, t.Nodes-1); err != nil {
		return err
	}
	if err := restore("restore_lost"); err != nil {
		return err
	}
	result["best_lost"] = t.lostAtBestInterval(result)
	return nil
}

// lostAtBestInterval is the percentage of runtime that these costs come to, to first order, at Young's interval.
// A rank has 1 MB of state for each second of a nominal interval, and a node fails once in 36 of those.
func (o *options) lostAtBestInterval(f figures) float64 {
	betweenFailures := 36 * float64(o.Bytes) / 1e6
	return 100 * (math.Sqrt(2*max(f["cost"], f["pause"])/betweenFailures) + (f["saved"]+f["restore_lost"])/betweenFailures)
}

// failure strikes when the job first finishes a step, so every system meets it at the same point of its work.
type failure struct{ step, node int }

// schedule draws one failure in each equal part of the job after its second checkpoint.
// Each round of runs has its own.
func (o *options) schedule() []failure {
	random := rand.New(rand.NewPCG(o.Seed, uint64(o.repeat)))
	first, span := 2*o.intervalSteps, float64((o.Intervals-2)*o.intervalSteps)
	failures := make([]failure, o.Failures)
	for i := range failures {
		failures[i] = failure{first + int(span*(float64(i)+random.Float64())/float64(o.Failures)), random.IntN(o.Nodes)}
	}
	return failures
}

func measureJob(ctx context.Context, t *site, result figures) error {
	failures := t.schedule()
	if t.system.name == noCheckpoints.name {
		failures = nil
	}
	var start, struck time.Time
	var resumes []float64
	for finished := false; !finished; {
		var replaced chan error
		err := t.launch(ctx, "job", t.intervalSteps, func(name string, step float64) bool {
			if name == "start" && start.IsZero() {
				start = time.Now()
			}
			if name != "step" {
				finished = name == "checked"
				return true
			}
			if !struck.IsZero() {
				resumes, struck = append(resumes, time.Since(struck).Seconds()), time.Time{}
			}
			result["runtime"] = time.Since(start).Seconds()
			result["steps"]++
			if len(failures) == 0 || int(step) < failures[0].step {
				return true
			}
			node := failures[0].node
			struck, failures, replaced = time.Now(), failures[1:], make(chan error, 1)
			t.killRanks()
			go func() { replaced <- t.replace(ctx, node) }()
			return false
		})
		if replaced != nil {
			err = errors.Join(err, <-replaced)
		}
		if err != nil {
			clear(result)
			return err
		}
	}
	result["recomputed"] = (result["steps"]/float64(t.intervalSteps) - float64(t.Intervals)) * t.Interval.Seconds()
	if len(resumes) > 0 {
		result["resume"] = table.Median(resumes)
	}
	return nil
}
