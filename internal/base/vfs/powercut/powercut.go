// Package powercut cuts the power, in a test, after every operation of package vfs.
//
// The operations run on a real directory, and a Disk follows which of their
// effects are synced. At each cut it writes out several directories that the next
// boot might find, and has the test check each.
package powercut

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"halyard.example/kedge/internal/base/vfs"
)

// FileSystem is a rule for what a sync keeps.
type FileSystem string

const (
	// POSIX keeps only what it must: a file's sync keeps its bytes, and a
	// directory's sync keeps its names.
	POSIX FileSystem = "posix"
	// Lustre is release 2.16. A directory's sync does nothing. A file's first sync,
	// or its first after a chmod, also keeps every name, and its others keep none.
	Lustre FileSystem = "lustre"
)

// Disk is a directory whose power is cut.
type Disk struct {
	Root string

	t      testing.TB
	system FileSystem
	check  func(root string) error
	images string

	mu     sync.Mutex
	model  model
	random *rand.Rand
	story  []string
}

// Watch returns an empty Disk. Until the test ends, which must not be a parallel
// one, check gets the root of what each cut leaves. It may be called on the
// goroutine of the operation.
func Watch(t testing.TB, system FileSystem, check func(root string) error) *Disk {
	d := &Disk{Root: t.TempDir(), t: t, system: system, check: check, images: t.TempDir(), random: rand.New(rand.NewPCG(1, 2))}
	t.Cleanup(d.model.close)
	d.cut(vfs.Op{Verb: "start", Path: d.Root})
	t.Cleanup(vfs.Observe(func(op vfs.Op) {
		if strings.HasPrefix(op.Path+"/", d.Root+"/") {
			d.cut(op)
		}
	}))
	return d
}

// Cut cuts the power now. Call it when a call has returned, and check expects more.
func (d *Disk) Cut() { d.cut(vfs.Op{Verb: "return", Path: d.Root}) }

func (d *Disk) cut(op vfs.Op) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.t.Failed() {
		return
	}
	d.story = append(d.story, fmt.Sprint(op.Verb, " .", strings.TrimPrefix(op.Path, d.Root)))
	if err := d.tryOutcomes(op); err != nil {
		d.t.Errorf("on %s, %v\nThe power was cut after:\n%s", d.system, err, strings.Join(d.story, "\n"))
	}
}

func (d *Disk) tryOutcomes(op vfs.Op) error {
	root, err := d.model.scan(d.Root)
	if err == nil {
		err = d.model.apply(op, d.system)
	}
	if err != nil {
		return err
	}
	oldest, newest := func(int) int { return 0 }, func(n int) int { return n - 1 }
	outcomes := []outcome{
		{"nothing unsynced", oldest, oldest},
		{"unsynced names, but not bytes", newest, oldest},
		{"unsynced bytes, but not names", oldest, newest},
		{"some of both", d.random.IntN, d.random.IntN},
	}
	// Nothing but a sync orders two names.
	for lost := range root.unsyncedNames() {
		seen := 0
		outcomes = append(outcomes, outcome{"all but one name", func(n int) int {
			if n > 1 {
				if seen++; seen == lost+1 {
					return 0
				}
			}
			return n - 1
		}, newest})
	}
	for _, o := range outcomes {
		image := filepath.Join(d.images, "boot")
		if err := o.write(image, root); err != nil {
			return err
		}
		if err := d.check(image); err != nil {
			return fmt.Errorf("with %s kept: %w", o.keeps, err)
		}
		if err := os.RemoveAll(image); err != nil {
			return err
		}
	}
	return nil
}
