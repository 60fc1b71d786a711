package plainfiles

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rankenv"
	"halyard.example/kedge/internal/node/snapshot"
	"halyard.example/kedge/internal/node/tier"
)

// Process is this command's place among those that a launcher started. Alone, it is 0 of 1.
type Process struct {
	Index, Count int
	launch, run  string // run is this command's, and starts with launch
	mark         string // in the run of an import, which is the same in each launch
}

// ThisProcess must be called once, before anything that can fail on one rank alone.
//
// Each command is a run of its own, and one launch may hold many, as in a
// script's loop. So the ranks count their commands, in a file beside the socket.
func ThisProcess() (Process, error) {
	index, count, err := rankenv.Get()
	if err != nil || count <= 1 {
		return Process{Count: 1, run: rankenv.CommandPrefix + rand.Text()}, err
	}
	if run := os.Getenv("KEDGE_RUN"); strings.HasPrefix(run, rankenv.UnplacedPrefix) {
		return Process{Index: index, Count: count, launch: run, run: run}, nil // by this name, agents refuse it
	}
	launch := rankenv.Launch()
	if launch == "" {
		return Process{}, errcode.New(errcode.Invalid, "this launcher gives its ranks no common name; set KEDGE_RUN to one that is new at each launch")
	}
	name := fmt.Sprintf("%s%.12x", rankenv.CommandPrefix, sha256.Sum256([]byte(launch)))
	tally := fmt.Sprint(cmp.Or(os.Getenv("KEDGE_SOCKET"), snapshot.SocketFor(os.Getenv("KEDGE_STORE"))), ".commands-", index)
	commands := 0
	if last, err := os.ReadFile(tally); err == nil {
		// The count of another launch does not match, which leaves 0.
		_, _ = fmt.Sscanf(string(last), name+"-%d", &commands)
	}
	run := fmt.Sprint(name, "-", commands+1)
	f, err := os.OpenFile(tally, os.O_WRONLY|os.O_TRUNC|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return Process{}, errcode.New(errcode.NoAgent, "%w; start this node's agent, or set KEDGE_SOCKET to its socket", err)
	}
	_, err = f.WriteString(run)
	return Process{Index: index, Count: count, launch: name, run: run}, errors.Join(err, f.Close())
}

// overtaken reports whether the other ranks have found no checkpoint, and have begun
// their next command. Nothing made them wait for this one, and its run is fenced.
func (p Process) overtaken(ctx context.Context) bool {
	store := os.Getenv("KEDGE_STORE")
	if p.Count == 1 || store == "" {
		return false
	}
	leader, status, err := findCluster(ctx, store)
	if err != nil {
		return false
	}
	leader.Close()
	return status.Job == "" && strings.HasPrefix(status.Run.GetId(), p.launch+"-")
}

// open connects as a rank that has no computation to get back to.
func (p Process) open(job, socket string, rank, size int) (*client.Client, error) {
	return client.Open(client.Options{Job: job, Run: p.run, Rank: rank, Size: size, Socket: socket, Snapshot: "copy", MaxStall: maxStall})
}

// source is a file to be saved under a name, as a file or as a region.
type source struct {
	name, path  string
	bytes       int64
	modified    time.Time
	file        bool
	description string // of a region
}

func (s source) unchanged() error {
	info, err := os.Stat(s.path)
	if err == nil && (info.Size() != s.bytes || !info.ModTime().Equal(s.modified)) {
		return changed(s.path)
	}
	return err
}

// take hands sources to the agent as one rank's checkpoint, or else tells the other ranks not to wait for it.
func take(k *client.Client, sources []source, step int64, flags client.Flags) (err error) {
	called := false
	defer func() {
		if !called {
			_ = k.SkipCall(step, flags, fmt.Sprint("its files cannot be saved: ", err))
		}
	}()
	files := slices.DeleteFunc(slices.Clone(sources), func(s source) bool { return !s.file })
	if err := tier.CheckStaging(total(files)); err != nil {
		return err
	}
	var mapped [][]byte
	defer func() {
		for _, data := range mapped {
			_ = unix.Munmap(data) // fails only for a range that was never mapped
		}
	}()
	var copies errgroup.Group
	copies.SetLimit(parallel)
	add := func(s source) error {
		if s.file {
			path, err := k.WritePath(s.name)
			if err == nil {
				copies.Go(func() error { return copyFile(anywhere{}, path, s.path, s.bytes) })
			}
			return err
		}
		data, err := mapFile(s)
		if err != nil {
			return err
		}
		mapped = append(mapped, data)
		if err := k.Protect(s.name, data); err != nil || s.description == "" {
			return err
		}
		return k.Describe(s.name, s.description)
	}
	for _, s := range sources {
		if err := add(s); err != nil {
			return errors.Join(fmt.Errorf("%s: %w", s.path, err), copies.Wait())
		}
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	for _, s := range sources {
		if err := s.unchanged(); err != nil {
			return err
		}
	}
	called = true
	return k.Checkpoint(step, flags)
}

func flagsFor(pin, replace bool) client.Flags {
	flags := client.Required
	if pin {
		flags |= client.Pin
	}
	if replace {
		flags |= client.Replace
	}
	return flags
}

func mapFile(s source) ([]byte, error) {
	if s.bytes == 0 {
		return nil, nil
	}
	f, err := os.Open(s.path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return unix.Mmap(int(f.Fd()), 0, int(s.bytes), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_POPULATE)
}

func total(sources []source) (bytes int64) {
	for _, s := range sources {
		bytes += s.bytes
	}
	return bytes
}

// interruptible returns when ctx ends, even though the client's calls block. The
// command then exits, which its agent takes as the death of a rank.
func interruptible[T any](ctx context.Context, work func() (T, error)) (T, error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		if e, ok := errors.AsType[*client.Error](err); ok && e.Code < 0 {
			err = errcode.New(errcode.Code(e.Code), "%w", err)
		}
		return result, err
	case <-ctx.Done():
		return *new(T), context.Cause(ctx)
	}
}
