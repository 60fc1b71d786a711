package sched

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestARoundIsPlannedOnlyOnceTheLastIsOver(t *testing.T) {
	for _, failure := range []error{nil, io.ErrClosedPipe} {
		var planned, done atomic.Int64
		err := New().Rounds(t.Context(), 4, func() (Round, error) {
			assert.Equal(t, planned.Load(), done.Load())
			if planned.Load() == 50 {
				return Round{}, failure
			}
			planned.Add(10)
			return Round{Period: shortestBeat, Jobs: slices.Repeat([]func() error{func() error {
				time.Sleep(shortestBeat)
				done.Add(1)
				return nil
			}}, 10)}, nil
		})
		assert.Equal(t, failure, err)
		assert.EqualValues(t, 50, done.Load())
	}
}

func TestRoundsThatAreCutShortFail(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	assert.ErrorIs(t, New().Rounds(ctx, 4, func() (Round, error) {
		cancel()
		return Round{Period: time.Second}, nil
	}), context.Canceled)
}

func TestWorkersDoNotSpinWhileAPlanWaits(t *testing.T) {
	r := &rounds{round: Round{Period: glance}, running: 1}
	r.planning.Store(new(time.Now().Add(-time.Second)))
	period, err := r.work()
	assert.NoError(t, err)
	assert.Equal(t, slowestTempo, period)
}
