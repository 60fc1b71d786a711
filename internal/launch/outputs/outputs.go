// Package outputs keeps a library job's appended files from the program while it starts, and puts them in place when the job ends.
// The ranks do the rest: see client/c/berth.h.
package outputs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

const (
	// atOnce is how many outputs are moved at a time. Each move waits for a server.
	atOnce = 32
	// A file system's fault is waited out for so long.
	patience, retryEvery = 30 * time.Second, time.Second
)

// Keeper has the outputs of one `kedge run`. A nil Keeper has none.
type Keeper struct {
	given   []pattern
	dir     string // from which they are named
	flushed bool
	roll    *roll

	mu    sync.Mutex      // is held while files move
	named map[string]bool // each output that was set aside, and whether the command line gives it
}

// New returns the keeper of the outputs that the job's ranks name, and of those that --output gives.
// notes is a directory that the ranks can write in, or "" if only the given outputs are to be kept.
func New(notes string, given []string, flushed bool) (*Keeper, error) {
	patterns, err := parse(given)
	if err != nil {
		return nil, err
	}
	k := &Keeper{given: patterns, flushed: flushed, roll: newRoll(notes), named: map[string]bool{}}
	if len(given) > 0 {
		k.dir, err = os.Getwd()
	}
	return k, err
}

// Env returns the variables for the ranks.
func (k *Keeper) Env() []string {
	if k == nil {
		return nil
	}
	env := []string{"KEDGE_OUTPUT_ROLL=" + k.roll.dir}
	if len(k.given) == 0 {
		return env
	}
	for i, p := range k.given {
		env = append(env, fmt.Sprintf("KEDGE_OUTPUT_%d=%s", i, p), fmt.Sprintf("KEDGE_OUTPUT_REAL_%d=%s", i, p.resolved(k.dir)))
	}
	if k.flushed {
		env = append(env, "KEDGE_OUTPUT_FLUSHED=1")
	}
	return append(env, "KEDGE_OUTPUT_DIR="+k.dir)
}

// SetAside frees the outputs' names for a launch of so many ranks.
func (k *Keeper) SetAside(ctx context.Context, ranks int) error {
	return k.move(ctx, func() error {
		for _, name := range k.roll.names() {
			k.named[name] = false
		}
		for _, p := range k.given {
			for _, name := range p.names(k.dir, ranks) {
				k.named[name] = true
			}
		}
		return k.each(ctx, client.SetOutputAside)
	})
}

// ReturnUnused puts back the outputs that the launch has not taken over, and forgets them. Call it once the launch has saved.
func (k *Keeper) ReturnUnused(ctx context.Context) error {
	return k.move(ctx, func() error {
		k.roll.names() // in case the store is down at the next launch
		for name, given := range k.named {
			if ctx.Err() != nil || given {
				continue
			}
			if err := client.PutUnusedOutputBack(name); err == nil {
				delete(k.named, name)
				k.roll.strike(name)
			} else if !errors.Is(err, client.ErrNone) {
				return err
			}
		}
		return nil
	})
}

// PutInPlace leaves each output at its name, as a plain file if the job's last run had it.
// If that run has finished, it is an error for any of its rows to stay hidden.
func (k *Keeper) PutInPlace(ctx context.Context, run string, finished bool) error {
	return k.move(ctx, func() error {
		for _, name := range k.roll.names() {
			k.named[name] = false
		}
		return k.each(ctx, func(name string) error {
			if err := client.PutOutputInPlace(name, run); finished || !errors.Is(err, client.ErrUnsafe) {
				return err
			}
			return nil
		})
	})
}

// move gives up on a file system that hangs once ctx has ended.
func (k *Keeper) move(ctx context.Context, files func() error) error {
	if k == nil {
		return nil
	}
	done := make(chan error, 1)
	go func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		done <- files()
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (k *Keeper) each(ctx context.Context, step func(name string) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	deadline := time.Now().Add(patience)
	for _, name := range slices.Sorted(maps.Keys(k.named)) {
		group.Go(func() error {
			for ; ctx.Err() == nil; time.Sleep(retryEvery) {
				if err := step(name); errors.Is(err, client.ErrInvalid) {
					return errcode.New(errcode.Invalid, "%w", err)
				} else if !errors.Is(err, client.ErrSystem) || time.Now().After(deadline) {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
