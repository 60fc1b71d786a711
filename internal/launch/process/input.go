package process

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
)

// Input gives every launch the same standard input. A file is read again. What comes through a pipe is kept in a
// temporary file, as fast as a launch takes it: the pipe may never end. A terminal gives nothing.
type Input struct {
	file, pipe *os.File // at most one is set

	spool *os.File
	kept  atomic.Int64
	mu    sync.Mutex // held while the pipe is read, perhaps for a launch that is over
	end   error      // of the pipe or the spool
}

// NewInput takes f over. The zero Input is empty.
func NewInput(f *os.File) *Input {
	info, err := f.Stat()
	switch {
	case err != nil:
	case info.Mode().IsRegular():
		return &Input{file: f}
	case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0:
		return &Input{pipe: f}
	}
	return &Input{}
}

// reader returns the input from its start.
func (in *Input) reader() io.Reader {
	switch {
	case in.file != nil:
		return io.NewSectionReader(in.file, 0, math.MaxInt64)
	case in.pipe != nil:
		return &replay{Input: in}
	}
	return strings.NewReader("")
}

// Open returns the standard input for a process on this machine, and what to call once that has started.
// If the input cannot be read, failed is called before the process sees it end.
func (in *Input) Open(failed func(error)) (stdin io.Reader, started func(), err error) {
	switch {
	case in.file != nil: // each launch gets an offset of its own, and a file that only another user could open goes through a pipe
		if own, err := os.Open(fmt.Sprint("/proc/self/fd/", in.file.Fd())); err == nil {
			return own, func() { own.Close() }, nil
		}
	case in.pipe == nil:
		return nil, func() {}, nil
	}
	r, w, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	go func() {
		defer w.Close()
		if _, err := io.Copy(w, in.reader()); errors.Is(err, errInput) { // a process need not read it all
			failed(err)
		}
	}()
	return r, func() { r.Close() }, nil
}

var errInput = errors.New("standard input cannot be kept for the job's launches; give it as a file")

// replay is one launch's place in a pipe's input.
type replay struct {
	*Input
	at int64
}

func (r *replay) Read(p []byte) (n int, err error) {
	for err == nil && r.at == r.kept.Load() {
		err = r.extend(r.at, p)
	}
	if err == nil {
		n, err = r.spool.ReadAt(p[:min(int64(len(p)), r.kept.Load()-r.at)], r.at)
		r.at += int64(n)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", errInput, err)
	}
	return n, err
}

// extend moves more of the pipe to the spool, unless that has grown past at.
func (in *Input) extend(at int64, buffer []byte) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.kept.Load() > at {
		return nil
	} else if in.end != nil {
		return in.end
	}
	n, err := in.pipe.Read(buffer)
	if n > 0 {
		err = cmp.Or(in.keep(buffer[:n]), err)
	}
	in.end = err
	return nil
}

func (in *Input) keep(piece []byte) (err error) {
	if in.spool == nil {
		if in.spool, err = os.CreateTemp("", "kedge-input-"); err != nil {
			return err
		} else if err := os.Remove(in.spool.Name()); err != nil {
			return err
		}
	}
	if _, err = in.spool.Write(piece); err == nil {
		in.kept.Add(int64(len(piece)))
	}
	return err
}

// FeedHere starts a process of j, and gives it its input.
func FeedHere(j *Job, in *Input, cmd *exec.Cmd, start func() error) error {
	stdin, started, err := in.Open(j.loseInput)
	if err != nil {
		return err
	}
	defer started()
	cmd.Stdin = stdin
	return start()
}
