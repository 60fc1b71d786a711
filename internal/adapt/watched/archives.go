package watched

import (
	"compress/gzip"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"
)

// A program that packs its month again must do so over the last copy. One that takes the next free number would keep the month twice.

// maxTree bounds the names that a restore lists for that.
const maxTree = 100_000

// tree has the files below the working directory, or is nil if they are too many.
type tree map[string]bool

func listTree() tree {
	all := tree{}
	_ = filepath.WalkDir(".", func(path string, e fs.DirEntry, err error) error { // what cannot be read shows nothing
		if len(all) > maxTree {
			all = nil
			return fs.SkipAll
		} else if err == nil && e.IsDir() && strings.HasPrefix(strings.TrimPrefix(e.Name(), "."), "kedge-") {
			return fs.SkipDir
		}
		all[path] = err == nil && e.Type().IsRegular()
		return nil
	})
	return all
}

// packedBeside returns a file that has come since the listing, and one that differs from it only in its numbers, and still has the month.
func (t tree) packedBeside(m matcher, month string) (added, earlier string) {
	if t == nil {
		return "", ""
	}
	byShape := map[string]string{}
	shape := func(path string) string { return digits.ReplaceAllString(path, "0") }
	for path, isFile := range listTree() {
		if isFile && !t[path] && !m.isRestart(path) && !m.isOutput(path) && !strings.Contains(path, ".cut-") {
			byShape[shape(path)] = path
		}
	}
	bytes := stampOf(month).Bytes
	sum, isRead := sumOfUnpacked(month, bytes)
	for path, isFile := range t {
		if added := byShape[shape(path)]; isRead && isFile && added != "" {
			if other, ok := sumOfUnpacked(path, bytes); ok && other == sum {
				return added, path
			}
		}
	}
	return "", ""
}

// sumOfUnpacked sums a file, through gzip if it is packed, provided that it has so many bytes.
func sumOfUnpacked(path string, bytes int64) (sum xxh3.Uint128, ok bool) {
	f, info, err := open(path)
	if err != nil {
		return sum, false
	}
	defer f.Close()
	var from io.Reader = io.NewSectionReader(f, 0, info.Size())
	if unpacked, err := gzip.NewReader(f); err == nil {
		from = unpacked
	} else if info.Size() != bytes {
		return sum, false
	}
	hash := xxh3.New()
	n, err := io.Copy(hash, io.LimitReader(from, bytes+1))
	return hash.Sum128(), err == nil && n == bytes
}
