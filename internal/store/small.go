package store

import (
	"fmt"
	"io/fs"
	"syscall"
)

// MaxSmall is far more than any file that is read whole, such as a manifest.
const MaxSmall = 256 << 20

// ErrOversized is in the error of a Get for a longer file, which must be damaged.
var ErrOversized = fmt.Errorf("it is too long to be Kedge's (%w)", syscall.EBADMSG)

func checkSmall(path string, size int64) error {
	if size > MaxSmall {
		return &fs.PathError{Op: "read", Path: path, Err: ErrOversized}
	}
	return nil
}
