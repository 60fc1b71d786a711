package store_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/standin"
)

const testSecret = "a secret for the tests"

// serve runs a server until stop or the end of the test, and returns its address.
func serve(t testing.TB, config standin.Config) (address string, stop func()) {
	config.Secret = testSecret
	server, err := standin.New(t.Context(), config)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- server.Serve(ctx, listener) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-done)
	})
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}

func dial(t testing.TB, addresses ...string) store.Store {
	s, err := store.Dial(store.Scheme+strings.Join(addresses, ","), testSecret)
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func served(t testing.TB, dirs ...string) store.Store {
	var addresses []string
	for _, dir := range dirs {
		address, _ := serve(t, standin.Config{Dir: dir})
		addresses = append(addresses, address)
	}
	return dial(t, addresses...)
}

func TestStripesSurviveRestartAndMergeIntoADirectory(t *testing.T) {
	a, b, merged := t.TempDir(), t.TempDir(), t.TempDir()
	first := served(t, a, b)
	for i := range 20 {
		require.NoError(t, first.Create(t.Context(), fmt.Sprint("d/", i), noise(i)))
	}
	for _, dir := range []string{a, b} {
		require.DirExists(t, dir+"/d")
		require.NoError(t, os.CopyFS(merged, os.DirFS(dir)))
	}
	var locations []string
	for _, s := range []store.Store{first, served(t, b, a), store.NewDirectory(merged)} {
		for i := range 20 {
			requireFile(t, s, fmt.Sprint("d/", i), noise(i))
		}
		location, err := s.Location(t.Context())
		require.NoError(t, err)
		locations = append(locations, location)
	}
	require.Equal(t, locations[0], locations[1])
	require.NotEqual(t, locations[0], locations[2])
}

// The leader counts slots by a bundle's position, so positions must go round any number of stripes.
func TestBundlesGoRoundTheStripes(t *testing.T) {
	first := store.Spread("checkpoints/7-9/00/00000000000000ff.bundle")
	for key, position := range map[string]uint64{"3f/0000000000000123": 63, "00/0000000000000abc-64": 64, "27/0000000000000001-999": 999} {
		require.Equal(t, first+position, store.Spread("checkpoints/7-9/"+key+".bundle"), key)
	}
}
