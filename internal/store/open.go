package store

import (
	"io/fs"
	"path/filepath"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// Open returns the store in a directory, or at a URL such as kedge://host:port.
// It does not reach for the store, and the first write creates a missing directory.
func Open(pathOrURL string) (Store, error) {
	switch {
	case pathOrURL == "":
		return nil, errcode.New(errcode.Invalid, "no store: give --store or set KEDGE_STORE to a directory that all nodes share")
	case strings.Contains(pathOrURL, "://"):
		return Dial(pathOrURL, "")
	}
	root, err := filepath.Abs(pathOrURL)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "store %s: %w", pathOrURL, err)
	}
	d := newDirectory(root)
	if err := d.readSettle(); err != nil {
		return nil, err
	}
	return d, nil
}

// unfinishedPrefix starts the name of a file that is still being written.
const unfinishedPrefix = ".kedge-unfinished-"

func checkKey(key string) error {
	if key == "." || !fs.ValidPath(key) || strings.ContainsRune(key, 0) || strings.Contains(key, unfinishedPrefix) {
		return errcode.New(errcode.Invalid, "%q is not a store key: use a relative path without empty, . or .. parts", key)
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
func IsUnfinished(name string) bool { return strings.HasPrefix(name, unfinishedPrefix) }

// IsDirectory reports whether s is in this machine's file systems, and not behind a server.
func IsDirectory(s Store) bool {
	_, is := s.(*directory)
	return is
}
