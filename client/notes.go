package client

// #include <stdlib.h>
// #include "c/history.h"
import "C"

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
)

// OpenNote opens a file that Kedge has left beside a user's files, and refuses one that belongs to another user.
// It is for Kedge's own commands.
func OpenNote(path string) (*os.File, error) {
	var s cStrings
	defer s.free()
	fd, err := C.kedge_open_note(s.add(path), syscall.O_RDONLY)
	if fd < 0 {
		return nil, noteError(path, err)
	}
	return os.NewFile(uintptr(fd), path), nil
}

// ReadNoteLink is the same for a note that is a symbolic link. It returns the link's text.
func ReadNoteLink(path string) (string, error) {
	var s cStrings
	defer s.free()
	var text [syscall.PathMax]C.char
	if ok, err := C.kedge_read_note_link(s.add(path), &text[0], C.size_t(len(text))); !ok {
		return "", noteError(path, err)
	}
	return C.GoString(&text[0]), nil
}

func noteError(path string, err error) error {
	if errors.Is(err, syscall.EPERM) {
		return errcode.New(errcode.Denied, "%s belongs to another user, so it is not believed; have it removed, or use another directory", path)
	}
	return &fs.PathError{Op: "open", Path: path, Err: err}
}
