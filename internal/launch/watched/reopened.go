package watched

import (
	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
)

// savedSet is this node's slices of the launch's last checkpoint. It catches a program that had not finished that set after all.
type savedSet struct {
	slices []slice
	sums   []uint64
}

// check fails if a file has been written to since. One that is touched, emptied, packed or deleted shows no such thing.
func (c savedSet) check() error {
	for i, s := range c.slices {
		now := stampOf(s.Path)
		if s.Text != "" || now.Inode != s.Inode || now.Bytes < s.Bytes || now.Bytes == s.Bytes && now.ModifiedNs == s.ModifiedNs {
			continue
		}
		sum := xxh3.New()
		if now.Bytes > s.Bytes || copyRange(sum, s.Path, s.Offset, s.Length) == nil && sum.Sum64() != c.sums[i] {
			return errcode.New(errcode.Unsafe, "the job would run unprotected, since %s was changed after it was saved, and its checkpoint may be unfinished; "+
				"roll back or reset, and then give each set new names and finish it before the next, or mark its end with --done", s.Path)
		}
		c.slices[i].ModifiedNs = now.ModifiedNs
	}
	return nil
}
