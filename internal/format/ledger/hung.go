package ledger

import (
	"context"
	"iter"
	"time"

	"halyard.example/kedge/internal/store"
)

// One file may give no answer while the rest of the store is well, as on a dead server or on tape. It must cost only itself.

const (
	// twinDelay is how long a file has before its twin is asked for too.
	twinDelay = 500 * time.Millisecond
	// A file that no restore needs gets recallPatience on its first try, since it may be on its way from tape. With the later
	// tries, that is within the limit on one piece of work on the store.
	recallPatience = 100 * time.Second
	// On a later try, or at a glance, it gets leastPatience, or patienceFactor times as long as the store log has just taken.
	leastPatience  = 5 * time.Second
	patienceFactor = 4
)

// getTwins yields the contents of key and of its twin, as they come. The twin is read only if key is late, or the caller goes on.
func getTwins(ctx context.Context, st store.Store, key string) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if st.Properties().AtOnce == 0 {
			_ = yield(st.Get(ctx, key)) && yield(st.Get(ctx, key+twinSuffix))
			return
		}
		type result struct {
			data []byte
			err  error
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan result, 2)
		get := func(key string) {
			data, err := st.Get(ctx, key)
			results <- result{data, err}
		}
		go get(key)
		twin := time.AfterFunc(twinDelay, func() { get(key + twinSuffix) })
		defer twin.Stop()
		if first := <-results; yield(first.data, first.err) {
			if twin.Stop() {
				get(key + twinSuffix)
			}
			second := <-results
			yield(second.data, second.err)
		}
	}
}

// readOld is for a read of what no restore needs. It reports whether that alone fails or hangs, while the store gives its log.
// The first try gets the given patience.
func readOld(ctx context.Context, st store.Store, patience time.Duration, read func(context.Context) error) (unread bool, err error) {
	var ended time.Time // the last try
	try := func() error {
		if !ended.IsZero() {
			patience = max(leastPatience, patienceFactor*time.Since(ended))
		}
		limited, cancel := store.WhileMoving(ctx, patience)
		defer cancel()
		err := read(limited)
		ended = time.Now()
		return err
	}
	if try() == nil {
		return false, nil
	}
	return FailsAlone(ctx, st, try)
}
