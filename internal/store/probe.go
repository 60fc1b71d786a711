package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// tidyWithin bounds the removal of a probe's files, which goes on after the caller has given up.
const tidyWithin = 30 * time.Second

// Probe tries each thing that Kedge needs of a store, in a directory of its own, and names the first that fails.
func Probe(ctx context.Context, s Store) (err error) {
	dir := "kedge-probe-" + rand.Text() + "/"
	file, claim := dir+"file", dir+"claim"
	tidy := func(ctx context.Context) error {
		return cmp.Or(s.Delete(ctx, claim), s.Delete(ctx, file), s.Delete(ctx, dir))
	}
	holds := func(key, want string, err error) error {
		if err != nil {
			return err
		}
		got, err := s.Get(ctx, key)
		return expect(err, string(got) == want, "a file read back differently from how it was written")
	}
	needs := []struct {
		what string
		try  func() error
	}{
		{"write and sync a file", func() error { return holds(file, "old", s.Put(ctx, file, strings.NewReader("old"))) }},
		{"replace a file", func() error { return holds(file, "newer", s.Put(ctx, file, strings.NewReader("newer"))) }},
		{"read the end of a file", func() error {
			stream, err := s.Read(ctx, file, -3, 3)
			if err != nil {
				return err
			}
			defer stream.Close()
			got, err := io.ReadAll(stream)
			return expect(err, string(got) == "wer", "it gave other bytes")
		}},
		{"make a hard link", func() error { return holds(claim, "first", s.Create(ctx, claim, []byte("first"))) }},
		{"refuse a name that is taken", func() error {
			if err := s.Create(ctx, claim, []byte("second")); !errors.Is(err, fs.ErrExist) {
				return expect(err, false, "an exclusive create replaced a file, so two leaders could both write here")
			}
			return holds(claim, "first", nil)
		}},
		{"list new files", func() error {
			names, err := s.List(ctx, dir)
			return expect(err, slices.Equal(names, []string{"claim", "file"}), fmt.Sprintf("of the files claim and file, it lists %q", names))
		}},
		{"keep a file from other users", func() error {
			d, ok := s.(*directory)
			if !ok {
				return CheckPrivate(ctx, s, file)
			}
			// CheckPrivate would also set the root up as a store, and this may be the parent of one that has yet to be made.
			return d.do(ctx, func() error { return vfs.CheckOwn(d.path(file), vfs.Private, d.writer()) })
		}},
		{"delete a file", func() error { return tidy(ctx) }},
	}
	for _, need := range needs {
		if err := need.try(); err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyWithin)
			_ = tidy(ctx) // the first failure is the one to report
			cancel()
			return fmt.Errorf("a store must be able to %s: %w", need.what, err)
		}
	}
	return nil
}

func expect(err error, right bool, otherwise string) error {
	if err == nil && !right {
		return errcode.New(errcode.Invalid, "%s: %s", otherwise, useAnother)
	}
	return err
}

const useAnother = "put the store on another file system"
