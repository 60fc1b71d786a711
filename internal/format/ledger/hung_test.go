package ledger

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

// sluggish has one manifest and an empty log. Each call takes latency, and one for a key that ends with hangs never ends.
type sluggish struct {
	store.Store
	latency time.Duration
	hangs   []string
}

func (s sluggish) Properties() store.Properties { return store.Properties{AtOnce: 2} }

func (s sluggish) wait(ctx context.Context, key string) error {
	answer := time.After(s.latency)
	for _, suffix := range s.hangs {
		if strings.HasSuffix(key, suffix) {
			answer = nil
		}
	}
	select {
	case <-answer:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s sluggish) List(ctx context.Context, dir string) ([]string, error) {
	return nil, s.wait(ctx, dir)
}

func (s sluggish) Get(ctx context.Context, key string) ([]byte, error) {
	return Encode(&pb.Record{Id: 1}), s.wait(ctx, key)
}

func TestAnOldManifestThatHangsCostsOnlyItself(t *testing.T) {
	for name, c := range map[string]struct {
		store  sluggish
		found  bool
		within time.Duration
	}{
		"one copy hangs":    {sluggish{hangs: []string{"manifest-1"}}, true, time.Second},
		"both hang":         {sluggish{hangs: []string{"manifest-1", "manifest-1.copy"}}, false, 20 * time.Second},
		"the store is slow": {sluggish{latency: 20 * time.Second}, true, 2 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			record, err := GlanceAtListed(t.Context(), c.store, &pb.Ledger{Floor: 2}, &pb.DurableEntry{Id: 1, Dir: Dir(1, 1)})
			require.NoError(t, err, name)
			require.Equal(t, c.found, record != nil, name)
			require.Less(t, time.Since(began), c.within, name)
		})
	}
}

func TestOnlyAGlanceMissesAnOldManifestThatIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, old := &pb.Ledger{Floor: 2}, &pb.DurableEntry{Id: 1, Dir: Dir(1, 1)}
		record, err := FindListed(t.Context(), onTape{}, log, old)
		require.NoError(t, err)
		require.NotNil(t, record)
		record, err = GlanceAtListed(t.Context(), onTape{}, log, old)
		require.NoError(t, err)
		require.Nil(t, record)

		began := time.Now()
		record, err = FindListed(t.Context(), sluggish{hangs: []string{"manifest-1", "manifest-1.copy"}}, log, old)
		require.NoError(t, err)
		require.Nil(t, record)
		require.Less(t, time.Since(began), 2*time.Minute)
	})
}

// onTape lists at once, and takes a minute to read a file.
type onTape struct{ sluggish }

func (onTape) Get(ctx context.Context, key string) ([]byte, error) {
	return sluggish{latency: time.Minute}.Get(ctx, key)
}
