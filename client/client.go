// Package client checkpoints a Go program with Kedge. It is thin over the C
// client core, whose header, c/kedge.h, describes each call.
package client

/*
#cgo CFLAGS: -O2 -Wall -Wextra -Wno-unused-parameter -pthread
#cgo LDFLAGS: -pthread
#include <stdlib.h>
#include "typed.h"
*/
import "C"

import (
	"embed"
	"runtime"
	"strings"
	"sync"
	"time"
	"unsafe"
)

// Go's build cache tracks only the C files in this directory. Embedding the
// core makes it track those too; the linker drops the unused copy.
//
//go:embed c
var _ embed.FS

// Options identify a rank. A zero field takes its value from the environment,
// or its default.
type Options struct {
	Job, Run                  string
	Rank, Size                int // both from the launcher if Size is 0
	Socket                    string
	Snapshot                  string // "auto", "cow" or "copy"
	MaxStall, RequiredTimeout time.Duration
}

// Flags change a call of Checkpoint.
type Flags uint

const (
	Deferred Flags = C.KEDGE_DEFERRED // the caller will call BeforeWrite before it changes a region
	Pin      Flags = C.KEDGE_PIN      // keep the checkpoint until it is unpinned; implies Required
	Required Flags = C.KEDGE_REQUIRED // wait for room instead of skipping
	Replace  Flags = C.KEDGE_REPLACE  // may push out saved work that this run does not continue
)

// Level is how far Wait follows a checkpoint.
type Level int

const (
	Saved   Level = C.KEDGE_SAVED
	Durable Level = C.KEDGE_DURABLE
)

// Forever is a timeout that never ends.
const Forever time.Duration = -1

// Info names a checkpoint. ID 0 is none.
type Info struct {
	ID   uint64
	Step int64
}

// Status is what a rank knows without asking its agent.
type Status struct {
	Saved, Durable   Info          // the run's newest
	Skips            int64         // the run's, whichever node caused them
	Pause, Stall     time.Duration // the rank's latest snapshot: in the call, and waiting after it
	Mode, ModeReason string
	SkipReason       string
}

// Advice is one rank's view. All ranks must act on the same answer.
type Advice struct{ Checkpoint, Stop bool }

// Entry is a region or a file of the probed checkpoint.
type Entry struct {
	Name  string
	Bytes int64
	File  bool
}

// Client is one rank's handle, for one goroutine at a time.
type Client struct {
	k *C.kedge_t
	// The core keeps each region's address between calls, so Go memory is pinned.
	pins map[string]*runtime.Pinner
	// The core would take an inner set-up with the same key for the outer one's end.
	settingUp bool
}

// clients keeps open clients from the collector, which aborts the program if it
// finds a Pinner that was dropped while in use.
var clients sync.Map

// Open connects to this node's agent.
func Open(o Options) (*Client, error) {
	var s cStrings
	defer s.free()
	options := C.kedge_options_t{
		job: s.add(o.Job), run: s.add(o.Run), socket: s.add(o.Socket), snapshot: s.add(o.Snapshot),
		rank: C.int(o.Rank), size: C.int(o.Size),
		max_stall_s: C.double(o.MaxStall.Seconds()), required_timeout_s: C.double(o.RequiredTimeout.Seconds()),
	}
	var k *C.kedge_t
	code := C.kedge_open(&k, &options)
	c := &Client{k: k, pins: map[string]*runtime.Pinner{}}
	if err := c.result(code); err != nil {
		C.kedge_close(k)
		return nil, err
	}
	clients.Store(c, nil)
	return c, nil
}

// Close finishes the rank's copies and lets go of its regions.
func (c *Client) Close() error {
	runtime.LockOSThread() // which keeps the message
	defer runtime.UnlockOSThread()
	code := C.kedge_close(c.k)
	c.k = nil
	defer clients.Delete(c)
	for name := range c.pins {
		c.unpin(name)
	}
	if code != C.KEDGE_OK {
		return &Error{Code(code), C.GoString(C.kedge_error(nil))}
	}
	return nil
}

// Protect adds data to later checkpoints. The same name again replaces it.
//
// data is a slice of numbers or of arrays of numbers, or a pointer to one of those
// elements. It is restored only into the same type and shape. A []byte is plain
// bytes, which match anything of their size.
func (c *Client) Protect(name string, data any) error { return c.protect(name, data, nil, false) }

// ProtectBlock is Protect for a block of a global array. If every region is protected by this
// call or ProtectSame, the checkpoint can be restored on any number of ranks, divided in any way.
func (c *Client) ProtectBlock(name string, data any, block Block) error {
	return c.protect(name, data, &block, false)
}

// ProtectSame is Protect for data whose bytes are equal on every rank that protects it.
func (c *Client) ProtectSame(name string, data any) error { return c.protect(name, data, nil, true) }

// LayoutChanged reports whether the latest restore was with another number of ranks, or other blocks on any rank.
func (c *Client) LayoutChanged() bool {
	var changed C.int
	C.kedge_layout_changed(c.k, &changed)
	return changed != 0
}

// Uncovered counts the cells of a block, without its halo, that no saved block had in a restore on another layout. They keep their values.
func (c *Client) Uncovered(name string) (int64, error) {
	var s cStrings
	defer s.free()
	var cells C.int64_t
	err := c.result(C.kedge_uncovered(c.k, s.add(name), &cells))
	return int64(cells), err
}

func (c *Client) protect(name string, data any, block *Block, same bool) error {
	var s cStrings
	defer s.free()
	a, problem := arrayOf(data)
	if a.element == "" && (same || block != nil) {
		a.element = "u1"
	}
	if problem == "" && block != nil {
		problem = a.view(block)
	}
	if problem != "" {
		return c.result(C.kedge_refuse(c.k, s.add(name), s.add(problem)))
	}
	pin := new(runtime.Pinner)
	if a.start != nil {
		pin.Pin(a.start)
	}
	var code C.int
	switch dimensions, shape := C.int(len(a.shape)), (*C.int64_t)(unsafe.SliceData(a.shape)); {
	case block != nil:
		code = protectBlock(c.k, s.add(name), a, block)
	case same:
		code = C.protect_same(c.k, s.add(name), (*C.char)(a.start), s.add(a.element), dimensions, shape, C.KEDGE_ORDER_C)
	case a.element == "":
		code = C.protect(c.k, s.add(name), (*C.char)(a.start), C.size_t(a.bytes))
	default:
		code = C.protect_array(c.k, s.add(name), (*C.char)(a.start), s.add(a.element), dimensions, shape, C.KEDGE_ORDER_C)
	}
	if err := c.result(code); err != nil {
		pin.Unpin()
		return err
	}
	c.unpin(name)
	c.pins[name] = pin
	return nil
}

// Describe gives a protected region a description as a checkpoint stores it, until
// it is protected again. It is for tools that copy checkpoints.
func (c *Client) Describe(name, description string) error {
	var s cStrings
	defer s.free()
	return c.result(C.kedge_describe(c.k, s.add(name), s.add(description)))
}

// OutputPath returns the path of this run's own file for an appended output. Call it before Restore,
// which leaves in the file what it held at the checkpoint, and open the path afterwards. Close renames it to name.
func (c *Client) OutputPath(name string) (string, error) {
	var s cStrings
	defer s.free()
	var path [maxPath]C.char
	err := c.result(C.kedge_output_path(c.k, s.add(name), &path[0], maxPath))
	return C.GoString(&path[0]), err
}

// Unprotect leaves a name out of later checkpoints on purpose: a region, a saved
// region that was not restored, or a file that will not be written after all.
func (c *Client) Unprotect(name string) error {
	var s cStrings
	defer s.free()
	if err := c.result(C.kedge_unprotect(c.k, s.add(name))); err != nil {
		return err
	}
	c.unpin(name)
	return nil
}

func (c *Client) unpin(name string) {
	if pin := c.pins[name]; pin != nil {
		pin.Unpin()
		delete(c.pins, name)
	}
}

// Checkpoint snapshots every region, and the files written since the last call.
// After ErrSkipped or ErrUnrecorded the job can go on.
func (c *Client) Checkpoint(step int64, flags Flags) error {
	return c.result(C.kedge_checkpoint(c.k, C.int64_t(step), C.uint(flags)))
}

// Skip stands in for Checkpoint on a rank that has nothing fit to save. It
// returns ErrSkipped.
func (c *Client) Skip(why string) error {
	var s cStrings
	defer s.free()
	return c.result(C.kedge_skip(c.k, s.add(why)))
}

// BeforeWrite makes a region safe to change after a Deferred checkpoint. The
// empty name means every region.
func (c *Client) BeforeWrite(name string) error {
	var s cStrings
	defer s.free()
	return c.result(C.kedge_before_write(c.k, s.add(name)))
}

// Wait blocks until the rank's latest checkpoint reaches level, or is skipped.
// If the call returned ErrUnrecorded, a wait for Saved returns that too, with the
// Info of the saved checkpoint. Only a wait for Durable vouches for such a pin.
func (c *Client) Wait(level Level, timeout time.Duration) (Info, error) {
	var info C.kedge_info_t
	err := c.result(C.kedge_wait(c.k, C.int(level), C.double(timeout.Seconds()), &info))
	return goInfo(info), err
}

// Status never blocks.
func (c *Client) Status() Status {
	var s C.kedge_status_t
	C.kedge_status(c.k, &s)
	return Status{
		Saved: goInfo(s.saved), Durable: goInfo(s.durable), Skips: int64(s.skips),
		Pause: time.Duration(s.pause_s * 1e9), Stall: time.Duration(s.stall_s * 1e9),
		Mode: C.GoString(&s.mode[0]), ModeReason: C.GoString(&s.mode_reason[0]), SkipReason: C.GoString(&s.skip_reason[0]),
	}
}

// Advise never blocks.
func (c *Client) Advise() Advice {
	var bits C.uint
	C.kedge_advise(c.k, &bits)
	return Advice{Checkpoint: bits&C.KEDGE_CHECKPOINT_NOW != 0, Stop: bits&C.KEDGE_STOP_NOW != 0}
}

// Probe picks the checkpoint that the whole run will restore, or returns ErrNone.
func (c *Client) Probe() (Info, error) {
	var info C.kedge_info_t
	err := c.result(C.kedge_probe(c.k, &info))
	return goInfo(info), err
}

// SavedSize returns the size of a region or file in the probed checkpoint.
func (c *Client) SavedSize(name string) (int64, error) {
	var s cStrings
	defer s.free()
	var size C.size_t
	err := c.result(C.kedge_saved_size(c.k, s.add(name), &size))
	return int64(size), err
}

// SavedEntries lists this rank's regions and files in the probed checkpoint.
func (c *Client) SavedEntries() ([]Entry, error) {
	var entries []Entry
	for {
		var name *C.char
		var size C.size_t
		var file C.int
		code := C.kedge_saved_entry(c.k, C.size_t(len(entries)), &name, &size, &file)
		if code == C.KEDGE_NONE {
			return entries, nil
		}
		if err := c.result(code); err != nil {
			return nil, err
		}
		entries = append(entries, Entry{C.GoString(name), int64(size), file != 0})
	}
}

// Restore fills every protected region and brings back the saved files, or
// returns ErrNone. It succeeds only once every rank has its bytes.
func (c *Client) Restore() (Info, error) {
	var info C.kedge_info_t
	err := c.result(C.kedge_restore(c.k, &info))
	return goInfo(info), err
}

const maxPath = 4096

// WritePath returns where to write a file for the next checkpoint.
func (c *Client) WritePath(name string) (string, error) {
	var s cStrings
	defer s.free()
	var path [maxPath]C.char
	err := c.result(C.kedge_write_path(c.k, s.add(name), &path[0], maxPath))
	return C.GoString(&path[0]), err
}

// ReadPath returns where a restored file can be read.
func (c *Client) ReadPath(name string) (string, error) {
	var s cStrings
	defer s.free()
	var path [maxPath]C.char
	err := c.result(C.kedge_read_path(c.k, s.add(name), &path[0], maxPath))
	return C.GoString(&path[0]), err
}

func goInfo(i C.kedge_info_t) Info { return Info{uint64(i.id), int64(i.step)} }

func (c *Client) result(code C.int) error { return errorOf(code, C.kedge_error(c.k)) }

func errorOf(code C.int, message *C.char) error {
	if code == C.KEDGE_OK {
		return nil
	}
	return &Error{Code(code), C.GoString(message)}
}

// cStrings are the C strings of one call.
type cStrings []*C.char

// add returns NULL for the empty string. A NUL would silently cut the string
// short, so it becomes another control character, which the core refuses.
func (s *cStrings) add(text string) *C.char {
	if text == "" {
		return nil
	}
	p := C.CString(strings.ReplaceAll(text, "\x00", "\x01"))
	*s = append(*s, p)
	return p
}

func (s *cStrings) free() {
	for _, p := range *s {
		C.free(unsafe.Pointer(p))
	}
}
