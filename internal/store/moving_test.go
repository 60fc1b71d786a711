package store

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReadRunsOutOnlyOnceItStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := WhileMoving(t.Context(), 10*time.Second)
		defer cancel()
		body := awaitedBody{ReadCloser: io.NopCloser(iotest.OneByteReader(strings.NewReader("slowly"))), ctx: ctx, timer: time.NewTimer(time.Hour), limit: time.Hour}
		for range len("slowly") {
			time.Sleep(9 * time.Second)
			_, err := body.Read(make([]byte, 8))
			require.NoError(t, err)
		}
		require.NoError(t, ctx.Err())
		last := time.Now()
		<-ctx.Done()
		require.Equal(t, 10*time.Second, time.Since(last))
		require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
	})
}
