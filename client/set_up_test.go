package client_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/node/snapshot"
)

// memoFile is an agent that has one memo, in a file which the test can damage. It believes the rank's vote.
type memoFile struct{ path string }

type memoRank struct {
	snapshot.Rank
	memos *memoFile
}

func (memoRank) Close(bool)                 {}
func (r memoRank) Memos() snapshot.Memoizer { return r.memos }

func (memoRank) Prepare(context.Context, int64) ([]snapshot.Buffer, func()) { return nil, func() {} }

func (m *memoFile) Open(snapshot.Hello, func(snapshot.Status)) (snapshot.Rank, error) {
	return memoRank{memos: m}, nil
}

func (m *memoFile) Vote(_ context.Context, verified bool) (bool, error) { return verified, nil }
func (m *memoFile) Keep(bytes int64) error                              { return os.Truncate(m.path, bytes) }
func (m *memoFile) Forget(context.Context, uint64) error                { return nil }

func (m *memoFile) Begin(context.Context, snapshot.SetUp, bool) (*os.File, error) { return m.Grow(0) }

func (m *memoFile) Grow(int64) (*os.File, error) {
	return os.OpenFile(m.path, os.O_RDWR|os.O_CREATE, 0o600)
}

// relauncher returns the memo's path, and a function that opens Kedge as the next launch would.
func relauncher(t *testing.T) (string, func() *client.Client) {
	dir := t.TempDir()
	agent, socket, launch := &memoFile{path: filepath.Join(dir, "memo")}, filepath.Join(dir, "socket"), 0
	t.Setenv("KEDGE_INPUT", "test")
	served := make(chan error)
	go func() {
		served <- snapshot.Serve(t.Context(), snapshot.Config{Socket: socket, Store: dir, StoreStamp: new(atomic.Uint64), Log: slog.New(slog.DiscardHandler)}, agent)
	}()
	t.Cleanup(func() { t.Log("the agent has ended:", <-served) })
	return agent.path, func() *client.Client {
		launch++
		t.Setenv("KEDGE_MEMO", fmt.Sprint(launch, ":1"))
		c, err := client.Open(client.Options{Socket: socket, Run: fmt.Sprint(launch), Size: 1})
		require.NoError(t, err)
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
}

func recalls(t *testing.T, c *client.Client, key string) (recalled bool) {
	weights := make([]int32, 100_000)
	require.NoError(t, c.SetUp(key, 0, func(r client.Results) error {
		if recalled = r.Recalled; !recalled {
			weights[0], weights[99_999] = 3, 4
		}
		r.Field("weights", weights)
		return nil
	}))
	require.Equal(t, []int32{3, 4}, []int32{weights[0], weights[99_999]})
	return recalled
}

func TestADamagedSetUpIsComputedAgain(t *testing.T) {
	path, next := relauncher(t)
	require.False(t, recalls(t, next(), "key"))
	require.True(t, recalls(t, next(), "key"))
	require.False(t, recalls(t, next(), "key2"))
	good, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, at := range []int{0, 30, len(good) / 2, len(good) - 17, len(good) - 16, len(good) - 1} {
		good[at] ^= 1
		require.NoError(t, os.WriteFile(path, good, 0o600))
		good[at] ^= 1
		require.False(t, recalls(t, next(), "key2"), "byte %d", at)
	}
	for _, length := range []int{0, 40, len(good) - 8} {
		require.NoError(t, os.WriteFile(path, good[:length], 0o600))
		require.False(t, recalls(t, next(), "key2"), "%d bytes", length)
	}
	require.True(t, recalls(t, next(), "key2"))
}

func TestMistakesInASetUpAreErrors(t *testing.T) {
	_, next := relauncher(t)
	require.False(t, recalls(t, next(), ""))
	naming := func(name string, data any) func(client.Results) error {
		return func(r client.Results) error {
			r.Field(name, data)
			r.Field(name, data)
			return nil
		}
	}
	require.ErrorIs(t, next().SetUp("", 0, naming("weights", make([]int32, 5))), client.ErrMismatch)
	require.ErrorIs(t, next().SetUp("", 0, naming("weights", make([]float32, 100_000))), client.ErrMismatch)
	require.ErrorIs(t, next().SetUp("", 0, naming("other", make([]int32, 5))), client.ErrMismatch)
	require.ErrorContains(t, next().SetUp("new", 0, naming("twice", make([]int32, 5))), "named twice")
	require.ErrorIs(t, next().SetUp("new", client.Pin, naming("", nil)), client.ErrInvalid)

	c, own := next(), errors.New("the mesh is missing")
	require.ErrorContains(t, c.SetUp("new", 0, func(client.Results) error {
		_, err := c.Restore()
		require.ErrorIs(t, err, client.ErrInvalid)
		return nil
	}), "kedge_setting_up")
	require.Equal(t, own, c.SetUp("new", 0, func(client.Results) error { return own }))
	require.ErrorContains(t, c.SetUp("new", 0, func(client.Results) error { return c.SetUp("new", 0, naming("", nil)) }), "under way")
	require.Panics(t, func() { _ = c.SetUp("new", 0, func(client.Results) error { panic(own) }) })
	require.False(t, recalls(t, c, "new"))
}
