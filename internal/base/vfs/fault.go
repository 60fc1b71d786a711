package vfs

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
)

// Fault is what an error proves about the file that it came from.
type Fault int

// Each calls for another recovery.
const (
	Unknown Fault = iota // nothing: the file may be whole, and a later try may succeed
	Missing              // there is no such file
	Damaged              // the medium cannot give its bytes back
	Full                 // there is no room or quota for it
)

// Classify returns the fault behind the error of a file operation. A network file system
// also answers EIO while its server is away, so Damaged is a reason to mend, never to delete.
func Classify(err error) Fault {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Missing
	case slices.ContainsFunc(mediumErrors, func(bad error) bool { return errors.Is(err, bad) }):
		return Damaged
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return Full
	}
	return Unknown
}
