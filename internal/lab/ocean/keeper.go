package ocean

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
)

// keeper is a way to checkpoint. Every rank makes the same calls.
type keeper interface {
	// setUp fills depth, by compute unless it is recalled.
	setUp(depth []float32, compute func()) (recalled bool, err error)
	// restore returns client.ErrNone if there is nothing to restore.
	restore() (client.Info, error)
	// checkpoint may return client.ErrSkipped. A required one waits for room,
	// and one that is awaited also until it is safe.
	checkpoint(step int64, required, awaited bool) error
	beforeWrite(field string) error
	advise() client.Advice
	status() client.Status
	close() error
}

// noKeeper takes no checkpoints.
type noKeeper struct{}

func (noKeeper) setUp(_ []float32, compute func()) (bool, error) {
	compute()
	return false, nil
}

func (noKeeper) restore() (client.Info, error)      { return client.Info{}, client.ErrNone }
func (noKeeper) checkpoint(int64, bool, bool) error { return nil }
func (noKeeper) beforeWrite(string) error           { return nil }
func (noKeeper) advise() client.Advice              { return client.Advice{} }
func (noKeeper) status() client.Status              { return client.Status{} }
func (noKeeper) close() error                       { return nil }

// kedgeKeeper is all that the model needs to use Kedge.
type kedgeKeeper struct {
	client *client.Client
	flags  client.Flags
	level  client.Level // that the last checkpoint must reach
}

// ModeOptions returns the client's settings for Auto, COW, Deferred or Copy.
func ModeOptions(mode string) (client.Options, client.Flags) {
	switch mode {
	case Deferred:
		return client.Options{}, client.Deferred
	case COW, Copy:
		return client.Options{Snapshot: mode}, 0
	}
	return client.Options{}, 0
}

func openKedge(cfg Config, m *Model, rank, size int) (keeper, error) {
	options, flags := ModeOptions(cfg.Mode)
	options.Rank, options.Size = rank, size
	c, err := client.Open(options)
	if err != nil {
		return nil, err
	}
	for _, field := range m.Fields() {
		if err := c.ProtectBlock(field.Name, field.values, m.block()); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	k := &kedgeKeeper{client: c, flags: flags, level: client.Saved}
	if cfg.Drain {
		k.level = client.Durable
	}
	return k, nil
}

// setUp needs no key, since the sea floor follows from the arguments.
func (k *kedgeKeeper) setUp(depth []float32, compute func()) (recalled bool, err error) {
	err = k.client.SetUp("", 0, func(results client.Results) error {
		if recalled = results.Recalled; !recalled {
			compute()
		}
		results.Field("depth", depth)
		return nil
	})
	return recalled, err
}

func (k *kedgeKeeper) restore() (client.Info, error) {
	for {
		// After a loss the next try takes an older checkpoint, or fails in another way.
		if info, err := k.client.Restore(); !errors.Is(err, client.ErrLost) {
			return info, err
		}
	}
}

func (k *kedgeKeeper) checkpoint(step int64, required, awaited bool) error {
	if !required {
		return k.client.Checkpoint(step, k.flags)
	} else if !awaited {
		return k.client.Checkpoint(step, k.flags|client.Required)
	}
	if err := k.client.Checkpoint(step, client.Required); err != nil {
		return err
	}
	_, err := k.client.Wait(k.level, client.Forever)
	return err
}

func (k *kedgeKeeper) beforeWrite(field string) error {
	if k.flags != client.Deferred {
		return nil
	}
	// A snapshot that was given up counts among the run's skips, and the field is safe to change.
	if err := k.client.BeforeWrite(field); !errors.Is(err, client.ErrSkipped) {
		return err
	}
	return nil
}

func (k *kedgeKeeper) advise() client.Advice { return k.client.Advise() }
func (k *kedgeKeeper) status() client.Status { return k.client.Status() }
func (k *kedgeKeeper) close() error          { return k.client.Close() }

// fileKeeper is how a model checkpoints without Kedge: each rank writes a file
// to the shared store, and when all have, rank 0 names the new set. Two sets
// take turns, so the named one is always whole.
type fileKeeper struct {
	noKeeper
	ctx    context.Context
	store  store.Store
	peers  *peers
	fields []Field
	rank   int
	saved  client.Info // ID counts the sets written
}

const newestKey = "rank-files/newest"

func openFiles(ctx context.Context, fields []Field, peers *peers, rank int) (keeper, error) {
	location := os.Getenv("KEDGE_STORE")
	if location == "" {
		return nil, errcode.New(errcode.Invalid, "--mode files needs a place to write; set KEDGE_STORE")
	}
	shared, err := store.Open(location)
	return &fileKeeper{ctx: ctx, store: shared, peers: peers, fields: fields, rank: rank}, err
}

func (k *fileKeeper) key(id uint64) string {
	return fmt.Sprintf("rank-files/%d/%d", id%2, k.rank)
}

func (k *fileKeeper) restore() (client.Info, error) {
	newest, err := k.store.Get(k.ctx, newestKey)
	if errors.Is(err, fs.ErrNotExist) {
		return client.Info{}, client.ErrNone
	} else if err != nil {
		return client.Info{}, err
	}
	if _, err := fmt.Sscan(string(newest), &k.saved.ID, &k.saved.Step); err != nil {
		return client.Info{}, fmt.Errorf("read %s: %w", newestKey, err)
	}
	var length int64
	for _, field := range k.fields {
		length += int64(len(field.Data))
	}
	file, err := k.store.Read(k.ctx, k.key(k.saved.ID), 0, length)
	if err != nil {
		return client.Info{}, err
	}
	defer file.Close()
	for _, field := range k.fields {
		if _, err := io.ReadFull(file, field.Data); err != nil {
			return client.Info{}, fmt.Errorf("read %s: %w", k.key(k.saved.ID), err)
		}
	}
	return k.saved, nil
}

func (k *fileKeeper) checkpoint(step int64, _, _ bool) error {
	var parts []io.Reader
	for _, field := range k.fields {
		parts = append(parts, bytes.NewReader(field.Data))
	}
	next := client.Info{ID: k.saved.ID + 1, Step: step}
	if err := k.store.Put(k.ctx, k.key(next.ID), io.MultiReader(parts...)); err != nil {
		return err
	}
	if _, err := k.peers.reduce(0, sum); err != nil {
		return err
	}
	if k.rank == 0 {
		if err := k.store.Put(k.ctx, newestKey, bytes.NewReader(fmt.Append(nil, next.ID, next.Step))); err != nil {
			return err
		}
	}
	k.saved = next
	_, err := k.peers.broadcast(0)
	return err
}

func (k *fileKeeper) status() client.Status {
	return client.Status{Saved: k.saved, Durable: k.saved, Mode: Files}
}

func (k *fileKeeper) close() error { return k.store.Close() }
