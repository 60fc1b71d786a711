package transfer

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/sched"
)

// busy has a disk that delivers step bytes to others between any two looks, and is long over the chunk that is asked for.
type busy struct {
	holder
	step      int64
	delivered atomic.Int64
	wait      time.Duration
}

func (b *busy) Delivered() int64 { return b.delivered.Add(b.step) }

func (b *busy) Read(ctx context.Context, id uint64, ref bundle.Ref, raw bool) (bundle.Sealed, func(), error) {
	select {
	case <-time.After(b.wait):
	case <-ctx.Done():
	}
	return b.holder.Read(ctx, id, ref, raw)
}

func TestAReaderWaitsOnlyForADiskThatDelivers(t *testing.T) {
	t.Parallel()
	const soon, never = stallTimeout + 2*beatInterval, time.Hour
	for name, test := range map[string]struct {
		step  int64
		hasty bool
		wait  time.Duration
	}{
		"busy":                        {1e9, true, soon},
		"crawling, and the only one":  {1, false, soon},
		"crawling, and there is more": {1, true, never},
		"hung":                        {0, false, never},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := credentials(t)
			l, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			go Encrypted.Serve(t.Context(), l, config, &busy{step: test.step, wait: test.wait}, sched.New(), time.Minute)
			c := NewClient(config, quiet)
			defer c.Close()
			_, err = c.read(t.Context(), l.Addr().String(), 1, bundle.Ref{}, make([]byte, len(chunk)), test.hasty)
			if test.wait == never {
				assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
			} else {
				assert.NoError(t, err)
			}
		})
	}
}
