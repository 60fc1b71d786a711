package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// EnsureFile returns the secret in a file of this user's. It creates a missing file, with fresh and with mode 0600.
func EnsureFile(ctx context.Context, file string, fresh []byte, privacy vfs.Privacy) (string, error) {
	if _, err := os.Stat(file); errors.Is(err, fs.ErrNotExist) {
		dir, err := Open(filepath.Dir(file))
		if err == nil {
			err = dir.Create(ctx, filepath.Base(file), fresh)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
	var text []byte
	real, err := filepath.EvalSymlinks(file)
	if err == nil {
		err = cmp.Or(vfs.CheckOwn(real, privacy), vfs.CheckOwn(file, vfs.Shared))
	}
	if err == nil {
		text, err = vfs.ReadText(real, vfs.MaxSettings)
	}
	if err != nil && errcode.CodeOf(err) != errcode.Denied {
		return "", errcode.New(errcode.Invalid, "read the secret: %w", err)
	}
	return string(text), err
}
