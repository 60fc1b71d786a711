package outputs

import (
	"fmt"
	"hash/fnv"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// rollSilence is how long a launch waits for each answer of a store that may hang.
const rollSilence = 2 * time.Second

// roll is the directory in which the ranks keep a link to each of their outputs: see client/c/roll.c.
type roll struct {
	dir     string
	targets map[string]string // by link, as they were last read
}

func newRoll(dir string) *roll { return &roll{dir, map[string]string{}} }

// names returns the outputs. While the store is down, those are the ones that it last knew.
func (r *roll) names() []string {
	answered, read := make(chan struct{}, 1), make(chan map[string]string, 1)
	go func(known map[string]string) { read <- readLinks(r.dir, known, answered) }(maps.Clone(r.targets))
	for {
		select {
		case <-answered:
			continue
		case r.targets = <-read:
		case <-time.After(rollSilence):
		}
		return slices.Collect(maps.Values(r.targets))
	}
}

func readLinks(dir string, known map[string]string, answered chan<- struct{}) map[string]string {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return known
	}
	targets := map[string]string{}
	for _, e := range entries {
		if target, ok := known[e.Name()]; ok {
			targets[e.Name()] = target
		} else if target, _ := os.Readlink(filepath.Join(dir, e.Name())); filepath.IsAbs(target) && linkName(target) == e.Name() {
			targets[e.Name()] = target
		}
		select {
		case answered <- struct{}{}:
		default:
		}
	}
	return targets
}

// strike takes an output off the roll. One that stays is only set aside once more.
func (r *roll) strike(name string) {
	delete(r.targets, linkName(name))
	go os.Remove(filepath.Join(r.dir, linkName(name)))
}

func linkName(output string) string {
	hash := fnv.New64a()
	hash.Write([]byte(output))
	return fmt.Sprintf("%016x", hash.Sum64())
}
