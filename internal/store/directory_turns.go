package store

import (
	"context"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/base/vfs"
)

const (
	// turnsKey is an empty file, which no listing shows. A turn is a lock on one of its bytes.
	turnsKey = unfinishedPrefix + "turns"
	// turnWait is about how long a holder gets before it is taken to be frozen.
	turnWait  = 4 * time.Second
	turnEvery = 20 * time.Millisecond
)

func isOnGluster(root string) bool {
	real, _ := filepath.EvalSymlinks(root) // without the root, the write fails anyway
	return medium.Type(real) == "fuse.glusterfs"
}

// inTurn runs call. On GlusterFS, no other node runs one for the same key meanwhile.
func (d *directory) inTurn(ctx context.Context, key string, call func() error) error {
	if d.used.Load() && d.isOnGluster() {
		// No answer depends on the turn, so a store that has no room for the file goes without.
		if turns, err := os.OpenFile(d.path(turnsKey), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			defer turns.Close()
			if err := awaitTurn(ctx, turns, key); err != nil {
				return err
			}
		}
	}
	return call()
}

// rename takes a turn, since GlusterFS deadlocks if two nodes rename to one name at once. Hedged drains and a change of leader can do that.
func (d *directory) rename(ctx context.Context, from, to string) error {
	return d.inTurn(ctx, strings.TrimPrefix(to, d.path("")), func() error { return vfs.Rename(from, to) })
}

// createInTurn is createFile for key's temporary file. If one node looks for a directory while another makes it,
// GlusterFS can leave it stale for good. So there is one turn for all that lies in a drain's directory.
func (d *directory) createInTurn(ctx context.Context, key, temp string) (file *vfs.File, err error) {
	parts := strings.Split(key, "/")
	if parts[0] == "log" && !d.used.Load() {
		defer d.prepareGluster()
	}
	if len(parts) <= 2 {
		return d.createFile(temp)
	}
	err = d.inTurn(ctx, parts[1], func() (err error) {
		file, err = d.createFile(temp)
		return err
	})
	return file, err
}

// prepareGluster makes a new store's names before any agent can look for them. Whatever fails is made at its first use.
func (d *directory) prepareGluster() {
	if d.isOnGluster() {
		_ = os.WriteFile(d.path(turnsKey), nil, 0o600)
		for _, dir := range []string{"checkpoints", "lease", "reserve"} {
			_ = d.makeBelowRoot(d.path(dir))
		}
	}
}

// awaitTurn fails only if ctx ends. Closing the file ends the turn, and so does the death of its node.
func awaitTurn(ctx context.Context, turns *os.File, key string) error {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(crc32.ChecksumIEEE([]byte(key))), Len: 1}
	for end := time.Now().Add(turnWait/2 + rand.N(turnWait)); ctx.Err() == nil && time.Now().Before(end); time.Sleep(rand.N(turnEvery)) {
		if err := unix.FcntlFlock(turns.Fd(), vfs.TryLock, &lock); !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			break
		}
	}
	return ctx.Err()
}
