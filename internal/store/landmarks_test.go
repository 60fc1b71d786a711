package store_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
)

func TestABareMountPointIsAnOutage(t *testing.T) {
	ctx, root := t.Context(), filepath.Join(t.TempDir(), "store")
	s, err := store.Open(root)
	require.NoError(t, err)
	require.NoError(t, s.Create(ctx, "log/1", nil))
	require.NoError(t, os.Rename(root, root+".away"))
	require.NoError(t, os.Mkdir(root, 0o700))

	_, err = s.Get(ctx, "log/2")
	require.Equal(t, errcode.Unreachable, errcode.CodeOf(err))
	require.Equal(t, errcode.Unreachable, errcode.CodeOf(s.Put(ctx, "checkpoints/1-1/bundle", strings.NewReader(""))))
	require.NoError(t, os.Remove(root), "nothing was written there")

	require.NoError(t, os.Rename(root+".away", root))
	require.NoError(t, s.Put(ctx, "checkpoints/1-1/bundle", strings.NewReader("")))
}

func TestAStoreThatMovesDuringAWriteIsNotMadeAgain(t *testing.T) {
	ctx, root := t.Context(), filepath.Join(t.TempDir(), "store")
	s, err := store.Open(root)
	require.NoError(t, err)
	require.NoError(t, s.Create(ctx, "log/1", nil))
	for i := range 2000 {
		key := fmt.Sprintf([]string{"log/%d", "checkpoints/%d/bundle"}[i%2], i+2)
		var write sync.WaitGroup
		write.Go(func() { _ = s.Put(ctx, key, iotest.ErrReader(io.ErrClosedPipe)) }) // needs no sync
		for range i / 2 % 50 {                                                       // to meet each step of the write
			_, _ = os.Stat(root)
		}
		require.NoError(t, os.Rename(root, root+".away"))
		write.Wait()
		require.NoDirExists(t, root, key)
		require.NoError(t, os.Rename(root+".away", root))
	}
}
