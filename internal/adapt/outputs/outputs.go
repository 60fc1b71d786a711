// Package outputs keeps a library job's appended files from the program while it starts, and puts them in place when the job ends.
// The ranks do the rest: see client/c/outputs/run_file.h.
package outputs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/process"
)

const (
	// atOnce is how many outputs are moved at a time. Each move waits for a server.
	atOnce = 32
	// retryEvery spaces the tries while a file system fails.
	retryEvery = time.Second
	// realPrefix begins the variables that have rank 0's files, as a descriptor shows them.
	realPrefix = "KEDGE_OUTPUT_REAL_"
)

// Guard has the outputs of one `kedge run`. A nil Guard has none.
type Guard struct {
	given      []pattern
	dir        string // from which they are named
	storeInode string // empty if it is not known
	owner      Owner
	register   *register
	striking   sync.WaitGroup // the job does not wait for this, since the store may hang

	failure atomic.Pointer[error] // the latest of the move in hand
	job     atomic.Pointer[job]
	sources sync.Map // the ID that each rollback went back to, by its own

	seeded      sync.Map     // the files of --output that began the last launch with their saved rows
	ranks       atomic.Int64 // of that launch
	relaunching atomic.Bool  // a rank of that launch has asked for another
	looks       singleflight.Group

	mu        sync.Mutex          // is held while files move
	stamp     uint64              // the store's, or 0 until it has been read
	seededFor uint64              // the checkpoint that the last launch was to restore
	runBefore string              // the latest when the shelter was filled
	named     map[string]bool     // each output that was set aside, and whether the command line gives it
	taken     map[string]struct{} // those that a launch has taken over; a rank that died may have left its empty file beside one
}

// Epoch is the latest that the allocation is known to have led. No output is moved while a later one may have any.
type Epoch struct {
	Number uint64 // 0 for an allocation that has had no leader yet, and so cannot have been replaced
	// Confirm returns nil once the store has shown that no other allocation has followed.
	// A higher number beside an output does not prove that one has, since the store may be new, or a backup.
	Confirm func(context.Context) error
}

// New returns the keeper of the outputs that the job's ranks name, and of those that --output gives.
// notes is a directory that the ranks can write in.
func New(notes string, given []string) (*Guard, error) {
	patterns, err := parse(given)
	if err != nil {
		return nil, err
	}
	dir, err := syscall.Getwd() // with no links, as the ranks see it
	if err != nil && len(given) > 0 {
		return nil, fmt.Errorf("find the working directory: %w", err)
	}
	return &Guard{given: patterns, dir: dir, register: newRegister(notes, dir), named: map[string]bool{}, taken: map[string]struct{}{}}, nil
}

// Env returns the variables for the ranks.
func (k *Guard) Env() []string {
	if k == nil {
		return nil
	}
	env := []string{"KEDGE_OUTPUT_ROLL=" + k.register.own.dir, "KEDGE_OUTPUT_STORE=" + k.storeInode}
	for i, p := range k.given {
		env = append(env, fmt.Sprintf("KEDGE_OUTPUT_%d=%s", i, p), fmt.Sprintf("%s%d=%s", realPrefix, i, p.resolved(k.dir)))
	}
	if k.owner != "" {
		env = append(env, "KEDGE_OUTPUTS="+string(k.owner))
	}
	return append(env, "KEDGE_OUTPUT_DIR="+k.dir, process.StarterEnv())
}

// SetAside frees the outputs' names for a launch of so many ranks.
func (k *Guard) SetAside(ctx context.Context, ranks int, epoch Epoch) error {
	return k.move(ctx, func() error {
		if len(k.given) > 0 && len(k.named) == 0 {
			if err := checkNoFilter(os.Getpid(), false, valuesOf(k.Env(), realPrefix), map[int]bool{}); err != nil {
				return err
			}
		}
		if err := k.readRoll(ctx); err != nil {
			return err
		}
		k.ranks.Store(int64(ranks))
		for _, p := range k.given {
			for _, name := range p.names(k.dir, ranks) {
				k.named[name] = true
			}
		}
		if err := k.checkEpoch(ctx, epoch); err != nil {
			return err
		}
		k.forgetRelaunch()
		if err := k.takeRefusal(ctx); err != nil {
			return err
		}
		if err := k.emptyShelter(ctx, false); err != nil {
			return err
		}
		if err := k.freeNames(ctx); err != nil {
			return err
		}
		return k.shelterAll(ctx)
	})
}

func (k *Guard) checkEpoch(ctx context.Context, epoch Epoch) error {
	var outranked atomic.Bool
	err := k.each(ctx, func(name string) error {
		if latest, _ := client.OutputEpoch(name, k.stamp); epoch.Number > 0 && latest > epoch.Number {
			outranked.Store(true)
		}
		return nil
	})
	if err == nil && outranked.Load() {
		return epoch.Confirm(ctx)
	}
	return err
}

// ReturnUnused puts back the outputs that the launch has not taken over, and forgets them. Call it once the launch has saved.
func (k *Guard) ReturnUnused(ctx context.Context) error {
	return k.move(ctx, func() error {
		if err := errors.Join(k.emptyShelter(ctx, true), k.cutAbandoned(ctx, k.latestRun().GetId())); err != nil {
			return err
		}
		var unused []string
		for name, given := range k.named {
			if ctx.Err() != nil || given {
				continue
			}
			if err := client.PutUnusedOutputBack(name); err == nil {
				unused = append(unused, name)
			} else if errors.Is(err, client.ErrNone) {
				k.taken[name] = struct{}{}
			} else {
				continue // the job's end tries again
			}
			delete(k.named, name) // the roll has it for as long as the job does
		}
		k.striking.Go(func() { k.register.strike(ctx, unused) })
		return nil
	})
}

// PutInPlace leaves each output at its name, as a plain file if the job's last run had it.
// It is an error for any of that run's rows to stay hidden, or for a rank to have left a refusal, whatever its script made of that.
func (k *Guard) PutInPlace(ctx context.Context, run string, epoch Epoch) error {
	return k.move(ctx, func() error {
		if err := k.readRoll(ctx); err != nil {
			return err
		}
		for name := range k.taken {
			k.named[name] = false
		}
		if err := k.checkEpoch(ctx, epoch); err != nil {
			return err
		}
		k.forgetRelaunch()
		return errors.Join(k.takeRefusal(ctx), k.emptyShelter(ctx, false), k.cutAbandoned(ctx, run), k.each(ctx, func(name string) error { return client.PutOutputInPlace(name, run) }))
	})
}

// DeleteSpares follows PutInPlace for a job that has finished with no checkpoint, and so has no saved rows.
func (k *Guard) DeleteSpares(ctx context.Context) error {
	return k.move(ctx, func() error { return k.each(ctx, client.DeleteOutputSpare) })
}

// NoteSaved says that a checkpoint with outputs has been saved. No launch then goes ahead until their names have been read.
// That begins now, in case the store is down by then.
func (k *Guard) NoteSaved() {
	if k != nil {
		k.register.refresh()
	}
}

// readRoll passes over a path at which another job now has its output.
func (k *Guard) readRoll(ctx context.Context) error {
	k.readStamp(ctx)
	names, err := k.register.current(ctx)
	for _, name := range names {
		if _, known := k.named[name]; known {
			continue
		}
		if _, foreign := client.OutputEpoch(name, k.stamp); !foreign {
			k.named[name] = false
		}
	}
	return err
}

// move gives up on a file system that hangs or fails once ctx has ended.
func (k *Guard) move(ctx context.Context, files func() error) error {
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
		if failure := k.failure.Load(); failure != nil {
			return *failure
		}
		return errors.New("the store, or the file system of the job's outputs, does not answer")
	}
}

// each tries until ctx ends. It passes over a former output that can never be moved: a rank that names it is refused.
func (k *Guard) each(ctx context.Context, step func(name string) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	k.failure.Store(nil)
	for name, given := range k.named {
		group.Go(func() error {
			for err := ctx.Err(); ; time.Sleep(retryEvery) {
				if ctx.Err() != nil {
					return cmp.Or(err, ctx.Err())
				}
				failure := step(name)
				switch err = failure; {
				case errors.Is(err, client.ErrInvalid) && given:
					return errcode.New(errcode.Invalid, "%w", err)
				case errors.Is(err, client.ErrInvalid):
					return nil
				case !errors.Is(err, client.ErrSystem):
					return err
				}
				k.failure.Store(&failure)
			}
		})
	}
	return group.Wait()
}
