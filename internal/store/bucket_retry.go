package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// usualTries take about a second. Callers have their own ways to wait out a longer outage.
	usualTries = 5
	// uploadTries take about eight, since one request's failure costs all the parts that were sent before it.
	uploadTries = 9
	// persistentTries take about 13.
	persistentTries          = 10
	firstDelay, longestDelay = 25 * time.Millisecond, 6400 * time.Millisecond
	// longestWait bounds the tries of one request of an upload. Amazon takes minutes to give a busy prefix more servers.
	longestWait = 10 * time.Minute
)

type persistent struct{}

// Persistent is for long work that would have to begin again after one failure. It waits out a short outage of a bucket that has answered before.
func Persistent(ctx context.Context) context.Context {
	return context.WithValue(ctx, persistent{}, true)
}

// call makes a request until it has an answer that another try would not change. The request must bear repeating after it has taken effect.
func (b *bucket) call(ctx context.Context, key string, tries int, request func(context.Context) error) error {
	if ctx.Value(persistent{}) != nil && b.seen.Load() {
		tries = persistentTries
	}
	return b.repeat(ctx, key, request, func(failures int, _ error) bool { return failures < tries })
}

// insist is call for a request whose failure would cost the whole upload. It goes on for as long as the server
// only asks for patience, and after any other failure for as long as it would take to send the upload again.
func (u *upload) insist(ctx context.Context, request func(context.Context) error) error {
	began := time.Now()
	invested := began.Sub(u.opened)
	return u.repeat(ctx, u.key, request, func(failures int, err error) bool {
		if watcher, ok := ctx.Value(setbacksKey{}).(*Setbacks); ok && failures >= usualTries {
			watcher.note(err)
		}
		waited := time.Since(began)
		worthIt := errors.Is(err, errBusy) || waited < invested
		return failures < uploadTries || worthIt && waited < longestWait
	})
}

// repeat asks goesOn after each failure that may pass.
func (b *bucket) repeat(ctx context.Context, key string, request func(context.Context) error, goesOn func(failures int, err error) bool) error {
	limit := patienceOf(ctx)
	for failures, delay := 1, firstDelay; ; failures, delay = failures+1, min(2*delay, longestDelay) {
		used := b.keys.current.Load()
		began := time.Now()
		err := request(withPatience(ctx, limit))
		if err == nil {
			b.seen.Store(true)
			return nil
		}
		if time.Since(began) >= limit {
			limit *= 2
		}
		again, err := b.explain(ctx, key, err, used)
		if !again || !goesOn(failures, err) {
			return err
		}
		select {
		case <-time.After(delay*3/4 + rand.N(delay/2)): // so that a crowd does not come back in step
		case <-ctx.Done():
			return fmt.Errorf("%w: %s", ctx.Err(), err.Error())
		}
		// A server that refuses expired keys may hang up before the request is sent, so any failure may mean that.
		b.keys.renew(ctx)
	}
}
