//go:build !linux

package vfs

import "errors"

// RenameNew is not needed here, where only the reader runs.
func RenameNew(_, _ string) error { return errors.ErrUnsupported }
