package agent

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/node/snapshot"
)

func testConfig(t *testing.T) Config {
	c, dir := Defaults(), t.TempDir()
	c.Store, c.Dir, c.Socket = filepath.Join(dir, "store"), filepath.Join(dir, "disk"), filepath.Join(dir, "socket")
	c.Domain, c.Listen, c.Log = "rack", "127.0.0.1:0", testLog(t)
	require.NoError(t, setup.InitAt(t.Context(), c.Store))
	return c
}

func TestRunRefusesBadSettings(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	for want, change := range map[string]func(*Config){
		"--store names a directory": func(c *Config) { c.Store = filepath.Join(file, "store") },
		"cannot use --dir":          func(c *Config) { c.Dir = filepath.Join(file, "disk") },
		"cannot use --listen":       func(c *Config) { c.Listen = "7400" },
		"--keep must":               func(c *Config) { c.Keep = 0 },
		"--copies must":             func(c *Config) { c.Copies = 1 },
		"host with no port":         func(c *Config) { c.Advertise = "node1:7400" },
	} {
		c := testConfig(t)
		change(&c)
		err := Run(timeout(t), c)
		assert.ErrorContains(t, err, want)
		assert.Equal(t, errcode.Invalid, errcode.CodeOf(err))
	}
}

func TestTheSocketAnswersDuringAStoreOutage(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "tester")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "a secret for this test")
	c := testConfig(t)
	c.Store = "s3://bucket?endpoint=http://" + silent.Addr().String() + "&key-file=" + t.TempDir() + "/key.pem"
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error)
	go func() { ended <- Run(ctx, c) }()
	for range 3 { // it tries again and again
		conn, err := silent.Accept()
		require.NoError(t, err)
		conn.Close()
	}
	require.Eventually(t, func() bool {
		conn, err := snapshot.Dial(c.Socket)
		return err == nil && conn.Close() == nil
	}, patience, 10*time.Millisecond)
	cancel()
	assert.NoError(t, <-ended)
}
