package doctor

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/format/bundle"
	"halyard.example/kedge/internal/node/tier"
)

// The checks that time the processors' part in writing a file.
const (
	diskWorkCheck  = "disk work"
	storeWorkCheck = "store work"
)

// stopwatch returns what gives the bytes a second that all cores could get through, from this process's time on them.
func stopwatch() (rate func(bytes int64) int64) {
	used := func() time.Duration {
		var t unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // Linux always has this clock
		return time.Duration(t.Nano())
	}
	before := used()
	return func(bytes int64) int64 {
		return int64(float64(bytes) * float64(runtime.GOMAXPROCS(0)) / max(used()-before, time.Microsecond).Seconds())
	}
}

// diskWork writes a file in dir as the agent does: by direct I/O, a chunk at a time, from where the bytes lie.
func (c Config) diskWork(ctx context.Context, dir string) (int64, error) {
	chunk, free, err := tier.Scratch(bundle.ChunkBytes)
	if err != nil {
		return 0, err
	}
	defer free()
	rand.Read(chunk)
	file, err := vfs.OpenFile(filepath.Join(dir, "chunks"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	file.SetDirect(true)
	rate, written := stopwatch(), int64(0)
	for start := time.Now(); written < c.Sample && time.Since(start) < writeAtMost && ctx.Err() == nil; written += bundle.ChunkBytes {
		if _, err := file.WriteAt(chunk[:bundle.ChunkBytes], written); err != nil {
			return 0, err
		}
	}
	err = file.Sync()
	return rate(written), err
}
