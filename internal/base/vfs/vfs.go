// Package vfs is the file layer under the store, the nodes' disks and exports.
// What must outlive a power cut is written through it, so that package powercut
// can cut the power after every operation. Reads go straight to package os.
package vfs

import (
	"io/fs"
	"os"
	"sync/atomic"
)

// Verb is a kind of operation.
type Verb string

// The operations that an observer hears of.
const (
	Created Verb = "create"
	Wrote   Verb = "write"
	Chmoded Verb = "chmod"
	Synced  Verb = "sync"
	Renamed Verb = "rename"
	Linked  Verb = "link"
	Removed Verb = "remove"
)

// Op is an operation that has just succeeded.
type Op struct {
	Verb Verb
	Path string
	File *os.File // if the operation was on an open file, which may have another name by now
}

var observer atomic.Pointer[func(Op)]

// Observe has see hear of every operation in this process, until stop. It is for
// tests, one at a time.
func Observe(see func(Op)) (stop func()) {
	if !observer.CompareAndSwap(nil, &see) {
		panic("vfs: a second observer")
	}
	return func() { observer.Store(nil) }
}

func report(op Op, err error) error {
	if see := observer.Load(); see != nil && err == nil {
		(*see)(op)
	}
	return err
}

// File is an open file whose changes are observed.
type File struct{ *os.File }

// OpenFile is os.OpenFile.
func OpenFile(path string, flags int, mode fs.FileMode) (*File, error) {
	file, err := os.OpenFile(path, flags, mode)
	if err != nil {
		return nil, err
	}
	f := &File{file}
	if flags&os.O_CREATE != 0 {
		err = f.report(Created, nil)
	}
	return f, err
}

// Open is os.Open.
func Open(path string) (*File, error) { return OpenFile(path, os.O_RDONLY, 0) }

func (f *File) report(verb Verb, err error) error { return report(Op{verb, f.Name(), f.File}, err) }

func (f *File) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	return n, f.report(Wrote, err)
}

// WriteAt is os.File's.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(data, offset)
	return n, f.report(Wrote, err)
}

// Truncate is os.File's.
func (f *File) Truncate(size int64) error { return f.report(Wrote, f.File.Truncate(size)) }

// Chmod is os.File's.
func (f *File) Chmod(mode fs.FileMode) error { return f.report(Chmoded, f.File.Chmod(mode)) }

// Sync makes the file's bytes durable, but not its name.
func (f *File) Sync() error { return f.report(Synced, f.File.Sync()) }

// Rename is os.Rename.
func Rename(from, to string) error { return report(Op{Verb: Renamed, Path: to}, os.Rename(from, to)) }

// Link is os.Link.
func Link(from, to string) error { return report(Op{Verb: Linked, Path: to}, os.Link(from, to)) }

// Remove is os.Remove.
func Remove(path string) error { return report(Op{Verb: Removed, Path: path}, os.Remove(path)) }
