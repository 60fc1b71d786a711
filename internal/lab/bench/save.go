package bench

import (
	"context"
	"maps"
	"slices"
	"time"

	"halyard.example/kedge/internal/lab/figures"
	"halyard.example/kedge/internal/lab/ocean"
)

// Save measures what checkpoints cost a job that rewrites its whole state in
// every step. Steps with and without a checkpoint before them take turns.
func Save(ctx context.Context, cfg Config) (*Report, error) {
	if err := cfg.complete(time.Duration(ocean.DrainIntervals * 2 * float64(cfg.Step))); err != nil {
		return nil, err
	}
	return run(ctx, "save", cfg, nil, func(b *bench, ctx context.Context) error {
		var newest saved
		err := b.withTeam(ctx, func(t *team) (err error) {
			if err := t.floors(floorMemcpy, floorSocket, floorDiskWrite, baselineDisk, floorStoreWrite); err != nil {
				return err
			}
			newest, err = t.measureSaves()
			return err
		})
		if err != nil {
			return err
		}
		if _, err := b.measureRestore(ctx, "restore, same nodes", newest, false); err != nil {
			return err
		}
		b.report.compare("pause", floorMemcpy)
		b.report.compare("pause + slowdown", baselineDisk)
		b.report.compare("time to saved", floorDiskWrite)
		b.report.compare("time to saved", floorSocket)
		return nil
	})
}

func (t *team) measureSaves() (newest saved, err error) {
	if err := t.open(); err != nil {
		return saved{}, err
	}
	var plainSteps, allSteps []float64
	var firstTwo float64
	skips, reasons := 0, map[string]string{}
	for repeat := range t.Repeats + 1 {
		plain, err := t.step(opStep, false)
		if err != nil {
			return saved{}, err
		}
		agentSeconds := t.agentSeconds()
		replies, err := t.step(opCheckpoint, false)
		if err != nil {
			return saved{}, err
		}
		if replies[0].Skipped != "" {
			skips++
			t.report.note("skipped: %s", replies[0].Skipped)
			continue
		}
		newest = saved{replies, replies[0].ID, t.generation - 1}
		suffix := ""
		if repeat == 0 {
			suffix = ", first checkpoint"
		}
		t.report.add("pause"+suffix, Seconds, replies.slowest(func(r reply) time.Duration { return r.Pause }))
		t.report.add("pause + stalls"+suffix, Seconds, replies.slowest(func(r reply) time.Duration { return r.Pause + r.Stall }))
		if repeat > 0 {
			t.report.add("pause + slowdown", Seconds, replies.took()-plain.took())
			plainSteps, allSteps = append(plainSteps, plain.took()), append(allSteps, replies.took())
		} else {
			// The agents prepare for the first checkpoint during the step before it, so that is no yardstick.
			firstTwo = plain.took() + replies.took()
		}
		t.report.add("time to saved"+suffix, Seconds, replies.toSaved())
		t.report.add("an agent's processor time"+suffix, Seconds, t.agentSeconds()-agentSeconds)
		for _, rep := range replies {
			reasons[rep.Mode+suffix] = rep.Reason
		}
	}
	for _, took := range plainSteps {
		t.report.add("step with no checkpoint", Seconds, took)
	}
	t.report.add("skips", Count, float64(skips))
	for _, mode := range slices.Sorted(maps.Keys(reasons)) {
		t.report.note("snapshots by %s: %s", mode, reasons[mode])
	}
	if plainSteps != nil {
		t.report.add("runtime lost, a checkpoint each step", Percent, 100*(1-figures.Median(plainSteps)/figures.Median(allSteps)))
		if firstTwo > 0 {
			t.report.add("pause + slowdown, first checkpoint", Seconds, firstTwo-2*figures.Median(plainSteps))
		}
	}
	if newest.id == 0 {
		return t.save()
	}
	return newest, nil
}
