package agent

import (
	"context"
	"time"

	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/store"
)

// patientStore is for an agent's start, when thousands of others slow the store down. Each call has a limit of its own on the store's silence, and one
// that runs out is made again with twice as long. So no slow call costs the answers to those before it. It serves one goroutine.
type patientStore struct {
	store.Store
	limit time.Duration
	late  func(error)
}

func (s *patientStore) insist(ctx context.Context, call func(context.Context) error) error {
	for {
		limited, cancel := store.WhileMoving(ctx, s.limit)
		err := call(limited)
		ranOut := err != nil && limited.Err() != nil && ctx.Err() == nil
		if cancel(); !ranOut {
			return err
		}
		s.limit = min(2*s.limit, timing.StoreWork)
		s.late(err)
	}
}

func (s *patientStore) Get(ctx context.Context, key string) (data []byte, err error) {
	err = s.insist(ctx, func(ctx context.Context) error {
		data, err = s.Store.Get(ctx, key)
		return err
	})
	return data, err
}

func (s *patientStore) List(ctx context.Context, dir string) (names []string, err error) {
	err = s.insist(ctx, func(ctx context.Context) error {
		names, err = s.Store.List(ctx, dir)
		return err
	})
	return names, err
}

func (s *patientStore) Create(ctx context.Context, key string, data []byte) error {
	return s.insist(ctx, func(ctx context.Context) error { return s.Store.Create(ctx, key, data) })
}

func (s *patientStore) Delete(ctx context.Context, key string) error {
	return s.insist(ctx, func(ctx context.Context) error { return s.Store.Delete(ctx, key) })
}

func (s *patientStore) Location(ctx context.Context) (location string, err error) {
	err = s.insist(ctx, func(ctx context.Context) error {
		location, err = s.Store.Location(ctx)
		return err
	})
	return location, err
}
