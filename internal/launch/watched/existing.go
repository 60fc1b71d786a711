package watched

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// To put outputs and sets in order, a node must hear of both. No event leads it to
// a directory that it did not make, or to the file that an output is a link to.

// linkTarget is a name in a watched directory.
type linkTarget struct {
	watch int32
	name  string
}

// followExisting follows the directories that later sets may be written in, and the outputs that are links.
func (o *observer) followExisting() {
	if len(o.output) == 0 {
		return
	}
	for _, dir := range o.dirs() {
		// A listing reports a directory that cannot be read.
		_ = walk(dir, func(path string, e fs.DirEntry) bool {
			isLink := e.Type() == fs.ModeSymlink
			if !isLink && !e.IsDir() {
				return false
			}
			n, ok := o.parse(path)
			o.mu.Lock()
			defer o.mu.Unlock()
			if isLink && o.isOutput(path) {
				o.followLink(path)
			} else if ok && !n.pointer && (n.key == "" || o.naming.reused()) && (!isLink || !n.whole) {
				o.followDir(path)
				return true
			}
			return false
		})
	}
}

// missed reports whether this node has written an output, and has heard nothing of a set.
func (o *observer) missed(key string) bool {
	wrote := len(o.written()) > 0
	o.mu.Lock()
	defer o.mu.Unlock()
	return wrote && o.spans[key] == nil
}

// maxLinks is how many the kernel follows in a row.
const maxLinks = 40

// targetOf returns what a link leads to, which need not exist yet.
func targetOf(link string) (target string, isLink bool) {
	target = link
	for range maxLinks {
		text, err := os.Readlink(target)
		if err != nil {
			break
		} else if !filepath.IsAbs(text) {
			text = filepath.Dir(target) + "/" + text
		}
		// A ".." after a link is not the parent that the text suggests.
		dir, base := filepath.Split(text)
		if resolved, err := filepath.EvalSymlinks(dir); err == nil {
			dir = resolved
		}
		target, isLink = filepath.Join(dir, base), true
	}
	return target, isLink
}

// followLink has the events of the file that an output leads to count as the output's.
func (o *observer) followLink(path string) {
	maps.DeleteFunc(o.links, func(_ linkTarget, link string) bool { return link == path })
	if target, isLink := targetOf(path); isLink {
		if watch, err := o.addWatch(filepath.Dir(target), o.events); err == nil {
			o.links[linkTarget{watch, filepath.Base(target)}] = path
		} else if !errors.Is(err, unix.ENOENT) {
			o.broken = err
		}
	}
}

// linksOpenForWriting returns the outputs that lead to a file that one of the processes could write to.
func (o *observer) linksOpenForWriting(processes []string) (open []string) {
	o.mu.Lock()
	all := slices.Collect(maps.Values(o.links))
	o.mu.Unlock()
	links, dirs := map[string]string{}, []string{}
	for _, link := range all {
		target, _ := targetOf(link)
		links[target], dirs = link, append(dirs, filepath.Dir(target))
	}
	if len(links) == 0 {
		return nil
	}
	for _, target := range openForWriting(processes, sorted(dirs), func(path string) bool { return links[path] != "" }) {
		open = append(open, links[target])
	}
	return open
}
