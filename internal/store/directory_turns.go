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
	// turnsKey is an empty file, which no listing shows. Each name in the store has one of its bytes to lock.
	turnsKey = unfinishedPrefix + "turns"
	// turnWait is about how long a holder gets before it is taken to be frozen.
	turnWait  = 4 * time.Second
	turnEvery = 20 * time.Millisecond
)

func isOnGluster(root string) bool {
	real, _ := filepath.EvalSymlinks(root) // without the root, the rename fails anyway
	return medium.Type(real) == "fuse.glusterfs"
}

// rename takes turns with other nodes on GlusterFS, which deadlocks if two rename to one name at once. Hedged drains and a change of leader can do that.
func (d *directory) rename(ctx context.Context, from, to string) error {
	if d.used.Load() && d.takesTurns() {
		// No answer depends on the turn, so a store that has no room for the file goes without.
		if turns, err := os.OpenFile(d.path(turnsKey), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			defer turns.Close()
			if err := awaitTurn(ctx, turns, strings.TrimPrefix(to, d.path(""))); err != nil {
				return err
			}
		}
	}
	return vfs.Rename(from, to)
}

// awaitTurn fails only if ctx ends. Closing the file ends the turn, and so does the death of its node.
func awaitTurn(ctx context.Context, turns *os.File, key string) error {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(crc32.ChecksumIEEE([]byte(key))), Len: 1}
	for end := time.Now().Add(turnWait/2 + rand.N(turnWait)); ctx.Err() == nil && time.Now().Before(end); time.Sleep(rand.N(turnEvery)) {
		if err := unix.FcntlFlock(turns.Fd(), unix.F_OFD_SETLK, &lock); !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			break
		}
	}
	return ctx.Err()
}
