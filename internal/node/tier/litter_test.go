package tier

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/format/bundle"
)

// A dead disk may still show its directories, but can neither make a file, delete one, nor say whether one is there.
// Nor can a directory whose path leaves no room for a file's name.
func TestADeadDiskLeavesOnlySoMuchLitter(t *testing.T) {
	root := t.TempDir()
	for length := unix.PathMax - len("/"+homePrefix+"a/"+bundlesName) - 10; len(root) < length; {
		root = filepath.Join(root, strings.Repeat("d", min(200, length-len(root))))
	}
	require.NoError(t, os.MkdirAll(root, 0o700))
	d, err := OpenDisk(root, 1<<30, func() {})
	require.NoError(t, err)
	defer d.Close()
	_, err = d.Mount("a")
	require.NoError(t, err)
	try := func() {
		f := d.Create(1)
		require.NoError(t, f.Reserve(0, Block))
		require.Error(t, f.Put(t.Context(), bundle.Ref{}, Block, func(dst []byte) (bundle.Sealed, error) { return bundle.Seal(dst), nil }))
		f.Abort()
	}
	for range 200 {
		try()
	}
	assert.NotEmpty(t, d.litter)
	assert.Less(t, len(d.litter), 100)
	assert.ErrorIs(t, d.Trouble(), unix.ENAMETOOLONG)
}

// The disk's traffic takes a file's lock when a write ends, so a file that reserves must not wait for the traffic.
func TestAFullDiskThatDeletesNothingIsSickAndLocksNothing(t *testing.T) {
	d, err := OpenDisk(t.TempDir(), 1<<20, func() {})
	require.NoError(t, err)
	d.litter, d.used = []litter{{bytes: 1 << 20, err: os.ErrPermission}}, 1<<20
	reserved := make(chan error, 1)
	d.traffic.mu.Lock()
	go func() { reserved <- d.Create(1).Reserve(0, 1) }()
	select {
	case err = <-reserved:
	case <-time.After(time.Minute):
	}
	d.traffic.mu.Unlock()
	require.ErrorIs(t, err, ErrFull)
	require.ErrorIs(t, d.Trouble(), os.ErrPermission)
}
