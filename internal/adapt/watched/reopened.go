package watched

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/errcode"
)

// savedSet is this node's slices of the launch's last checkpoint. It catches a program that had not finished that set after all.
type savedSet struct {
	slices []slice
	sums   []uint64
}

func errChanged(path string) error {
	return errcode.New(errcode.Unsafe, "the job would run unprotected, since %s was changed after it was saved, and its checkpoint may be unfinished; "+
		"roll back or reset, and then give each set new names and finish it before the next, or mark its end with --done", path)
}

// check fails if a file has other bytes by now. One that is touched, emptied or deleted shows no such thing.
// A smaller one may have been packed, which counts only for the job's final set.
func (c savedSet) check(final bool) error {
	for i, s := range c.slices {
		now := stampOf(s.Path)
		if s.Text != "" || s.Marker || now == s.stamp() || now.Bytes == 0 || now.Bytes < s.Bytes && !final || s.Linked && now.Inode != s.Inode {
			continue
		}
		sum := xxh3.New()
		if now.Bytes != s.Bytes || copyRange(sum, s.Path, s.Offset, s.Length) == nil && sum.Sum64() != c.sums[i] {
			return errChanged(s.Path)
		}
		c.slices[i].Inode, c.slices[i].ModifiedNs = now.Inode, now.ModifiedNs
	}
	return nil
}

// checkLeftAlone takes a restored slice that differs from its file. It fails if the launch that saved the set wrote there afterwards,
// and ended before that was noticed. Nobody else has had a turn if that launch was the one before this.
// A node that has taken another's place has a file of its own under a local name.
func (w *watcher) checkLeftAlone(s slice) error {
	count, _ := strconv.Atoi(strings.TrimPrefix(w.Run, w.ownLaunches()))
	if now := stampOf(s.Path); w.matcher.naming != byRename && w.saved.Run == fmt.Sprint(w.ownLaunches(), count-1) &&
		(s.Shared || w.saved.Host == w.Host) && !s.isLink() && !s.Linked && now.Bytes >= s.Bytes && now.ModifiedNs > s.ModifiedNs {
		return errChanged(s.Path)
	}
	return nil
}
