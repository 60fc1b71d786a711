package store

import (
	"context"
	"errors"
	"time"
)

// WhileMoving returns a context that runs out once no call under it has had a word from the store for so long.
// A fixed deadline would end reads that are getting on, and a crowd that begins them again never gets through.
func WhileMoving(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	inner, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })
	return &moving{inner, timer, limit}, func() {
		timer.Stop()
		cancel(nil)
	}
}

type moving struct {
	context.Context
	timer *time.Timer
	limit time.Duration
}

type movingKey struct{}

func (m *moving) Value(key any) any {
	if key == (movingKey{}) {
		return m
	}
	return m.Context.Value(key)
}

func (m *moving) Err() error {
	err := m.Context.Err()
	if err != nil && errors.Is(context.Cause(m.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

// noteMoved is called when the store has answered a call under ctx, or sent more of its answer.
func noteMoved(ctx context.Context) {
	if m, ok := ctx.Value(movingKey{}).(*moving); ok && m.Err() == nil {
		m.timer.Reset(m.limit)
		noteMoved(m.Context) // it may lie within another
	}
}
