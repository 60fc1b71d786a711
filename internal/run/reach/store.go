// Package reach puts one question to a job's store or leader, over a connection of its own.
// The launcher, its agents and its guards all use it.
package reach

import (
	"context"
	"slices"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/control/timing"
	"halyard.example/kedge/internal/launch/waits"
	"halyard.example/kedge/internal/store"
)

func WithStore(ctx context.Context, location string, limit time.Duration, work func(context.Context, store.Store) error) error {
	st, err := store.Open(location)
	if err != nil {
		return err
	}
	defer st.Close()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return work(ctx, st)
}

// StoreAnswers reports whether the store is in its place, and can be read from here.
func StoreAnswers(ctx context.Context, location string) bool {
	return WithStore(ctx, location, timing.StoreRead, setup.Check) == nil
}

// IsOutage reports whether an error from the store may pass with nobody's help.
func IsOutage(err error) bool {
	return err != nil && !store.Denies(err) && !slices.Contains([]errcode.Code{errcode.Invalid, errcode.Unsafe}, errcode.CodeOf(err))
}

// PlaceLimit bounds each piece of work in an ensemble's place. It is well above a survey's time.
const PlaceLimit = 10 * waits.JoinWait
