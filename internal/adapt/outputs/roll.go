package outputs

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const (
	// RollPrefix starts the name of each roll in a store. The rest comes from where the store lay.
	RollPrefix = "outputs-"
	// These start the names of the links that `kedge run` adds: to its working directory, and to the roll's own place.
	workLink, homeLink = "work-", "home-"
)

// roll is a directory in which the ranks keep a link to each of their outputs: see client/c/outputs/roll.c.
type roll struct {
	dir     string
	targets map[string]string // by the name of the link, which a hash of the target ends
}

func linkName(target string) string {
	hash := fnv.New64a()
	hash.Write([]byte(target))
	return fmt.Sprintf("%016x", hash.Sum64())
}

func (r *roll) read() error {
	entries, err := os.ReadDir(r.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	targets := map[string]string{}
	for _, e := range entries {
		target, known := r.targets[e.Name()]
		if !known && e.Type() == fs.ModeSymlink {
			if target, err = os.Readlink(filepath.Join(r.dir, e.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		if filepath.IsAbs(target) && strings.HasSuffix(e.Name(), linkName(target)) {
			targets[e.Name()] = target
		}
	}
	r.targets = targets
	return nil
}

// links returns the targets of one kind. The outputs' kind is "".
func (r *roll) links(kind string) (targets []string) {
	for name, target := range r.targets {
		if name == kind+linkName(target) {
			targets = append(targets, target)
		}
	}
	return targets
}

// sign notes where the job is, for the day when it has moved. What fails is tried again at the next read.
func (r *roll) sign(work string) {
	for kind, target := range map[string]string{workLink: work, homeLink: r.dir} {
		if name := kind + linkName(target); len(r.targets) > 0 && r.targets[name] == "" {
			_ = os.Symlink(target, filepath.Join(r.dir, name))
		}
	}
}

// movedTo returns the outputs that lay below an earlier working directory, as they would lie below this one.
func (r *roll) movedTo(work string) (names []string) {
	outputs := r.links("")
	for _, before := range r.links(workLink) {
		for _, name := range outputs {
			if rest, below := strings.CutPrefix(name, before+"/"); below && before != work {
				names = append(names, work+"/"+rest)
			}
		}
	}
	return names
}

// isCopy reports whether the roll is still in its first place too. Its outputs are then those of the job that is there.
func (r *roll) isCopy() bool {
	homes := r.links(homeLink)
	for _, home := range homes {
		if _, err := os.Lstat(home); !errors.Is(err, fs.ErrNotExist) {
			return true
		}
	}
	return len(homes) == 0
}
