package agent

import (
	"context"
	"io"
	"time"

	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/store"
)

// patientStore is for an agent's start, when thousands of others slow the store down. Each call has a time limit of its own, and one
// that runs out is made again with twice as long. So no slow call costs the answers to those before it. It serves one goroutine.
type patientStore struct {
	store.Store
	limit time.Duration
	late  func(error)
}

func (s *patientStore) try(ctx context.Context, call func(context.Context) error) (ranOut bool, err error) {
	limited, cancel := context.WithTimeout(ctx, s.limit)
	defer cancel()
	if err = call(limited); err == nil || limited.Err() == nil || ctx.Err() != nil {
		return false, err
	}
	s.limit = min(2*s.limit, timing.StoreWork)
	s.late(err)
	return true, err
}

func (s *patientStore) insist(ctx context.Context, call func(context.Context) error) error {
	for {
		if ranOut, err := s.try(ctx, call); !ranOut {
			return err
		}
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

// Put cannot read its body twice.
func (s *patientStore) Put(ctx context.Context, key string, body io.Reader) error {
	_, err := s.try(ctx, func(ctx context.Context) error { return s.Store.Put(ctx, key, body) })
	return err
}

func (s *patientStore) Location(ctx context.Context) (location string, err error) {
	err = s.insist(ctx, func(ctx context.Context) error {
		location, err = s.Store.Location(ctx)
		return err
	})
	return location, err
}
