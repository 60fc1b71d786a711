package store

import (
	"io/fs"
	"strings"
	"sync/atomic"

	"halyard.example/kedge/internal/base/errcode"
)

// Open returns the store that a user has named. It does not reach for the store.
// The first write creates a missing directory, but never a bucket.
func Open(text string) (Store, error) {
	name, err := Parse(text)
	switch {
	case strings.HasPrefix(text, "kedge://"):
		return nil, errcode.New(errcode.Invalid, "kedge:// stores are gone: start this release's `kedge store serve` on the same --dir, and give the s3:// URL that it prints")
	case err != nil:
		return nil, err
	case name.Dir == "":
		return openBucket(name)
	}
	d := newDirectory(name.Dir)
	if err := d.readSettle(); err != nil {
		return nil, err
	}
	if wrap := interposed.Load(); wrap != nil {
		return (*wrap)(name.Dir, d), nil
	}
	return d, nil
}

var interposed atomic.Pointer[func(string, Store) Store]

// Interpose puts wrap around every directory that this process opens, until stop. It is for tests, one at a time.
func Interpose(wrap func(dir string, st Store) Store) (stop func()) {
	interposed.Store(&wrap)
	return func() { interposed.Store(nil) }
}

// unfinishedPrefix comes before the random part of the name of a file that is still being written.
const unfinishedPrefix = ".kedge-unfinished-"

func checkKey(key string) error {
	if key == "." || !fs.ValidPath(key) || strings.ContainsRune(key, 0) || strings.Contains(key, unfinishedPrefix) {
		return errcode.New(errcode.Invalid, "%q is not a store key: use a relative path without empty, . or .. parts", key)
	}
	return nil
}

func checkKeys(keys []string) error {
	for _, key := range keys {
		if err := checkKey(key); err != nil {
			return err
		}
	}
	return nil
}

// checkDir allows a trailing slash, and "" or "." for the top of the store.
func checkDir(dir string) error {
	if dir == "" || dir == "." {
		return nil
	}
	return checkKey(strings.TrimSuffix(dir, "/"))
}

// IsUnfinished reports whether a name in a directory store is that of a write which has not ended.
func IsUnfinished(name string) bool { return strings.Contains(name, unfinishedPrefix) }
