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
	properties := s.Properties()
	expect := properties.expect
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
		{properties.Exclusive, func() error { return holds(claim, "first", s.Create(ctx, claim, []byte("first"))) }},
		{"refuse a name that is taken", func() error {
			if err := s.Create(ctx, claim, []byte("second")); !errors.Is(err, fs.ErrExist) {
				return expect(err, false, notExclusive)
			}
			return holds(claim, "first", nil)
		}},
		{"list new files", func() error {
			names, err := s.List(ctx, dir)
			return expect(err, slices.Equal(names, []string{"claim", "file"}), fmt.Sprintf("of the files claim and file, it lists %q", names))
		}},
		{"keep a file from other users", func() error {
			if properties.Owners == nil {
				return nil // no secret is put there
			}
			return properties.Owners.CheckClosed(ctx, file)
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

const notExclusive = "an exclusive create replaced a file, so two leaders could both write here"

// harmless marks the context of a Create that does no harm if it replaces its file.
type harmless struct{}

// CheckExclusive tries the one need whose lack nothing else would show, and is cheap enough for every agent.
// It creates key again, which holds data, so a store that fails is not harmed.
func CheckExclusive(ctx context.Context, s Store, key string, data []byte) error {
	if err := s.Create(context.WithValue(ctx, harmless{}, true), key, data); !errors.Is(err, fs.ErrExist) {
		return s.Properties().expect(err, false, notExclusive)
	}
	return nil
}

func (p Properties) expect(err error, right bool, otherwise string) error {
	if err == nil && !right {
		return errcode.New(errcode.Invalid, "%s: %s", otherwise, p.Otherwise)
	}
	return err
}
