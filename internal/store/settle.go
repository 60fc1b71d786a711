package store

import (
	"context"
	"os"
	"syscall"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// SettleEnv gives SettleTime for a file system that Kedge does not know to need it, or 0 for one that does not after all.
const SettleEnv = "KEDGE_STORE_SETTLE"

const (
	beeGFSMagic = 0x19830326
	// A BeeGFS metadata server never syncs a name. It leaves that to its own file system: ext4 commits within 5 s, and XFS within 30.
	beeGFSSettle = 35 * time.Second
	// MostSettle is less than the time after which a drain counts as stopped.
	MostSettle = 45 * time.Second
)

func (d *directory) SettleTime(ctx context.Context) (time.Duration, error) {
	if d.settle != nil {
		return *d.settle, nil
	}
	var stat syscall.Statfs_t
	if err := d.do(ctx, func() error { return syscall.Statfs(d.root, &stat) }); err != nil || stat.Type != beeGFSMagic {
		return 0, err
	}
	return beeGFSSettle, nil
}

func (d *directory) readSettle() error {
	text := os.Getenv(SettleEnv)
	if text == "" {
		return nil
	}
	settle, err := time.ParseDuration(text)
	if err != nil || settle < 0 || settle > MostSettle {
		return errcode.New(errcode.Invalid, "%s is %q: give a time from 0 to %v, such as 35s", SettleEnv, text, MostSettle)
	}
	d.settle = &settle
	return nil
}
