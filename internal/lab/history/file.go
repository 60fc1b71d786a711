package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Recorder appends to a history file, which all the processes of a machine may
// share. Their clock is the time since boot plus the offset in the file's first
// line, so a jump of the wall clock does not reorder the record.
type Recorder struct {
	file   *os.File
	offset Time

	mu  sync.Mutex
	err error
}

// Append opens the history file at path, and creates it if it is missing.
func Append(path string) (*Recorder, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	r := &Recorder{file: file}
	header := Event{Op: Header, Version: Version, Boot: string(bytes.TrimSpace(boot))}
	var first Event
	if json.NewDecoder(file).Decode(&first) == nil && first.Boot == header.Boot {
		r.offset = first.Offset
		return r, nil
	}
	r.offset = Time(time.Now().UnixMicro()) - r.Now()
	header.Offset = r.offset
	r.Note(header)
	return r, nil
}

// Now reads the record's clock.
func (r *Recorder) Now() Time {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &ts) // fails only for an unknown clock
	return r.offset + Time(ts.Nano()/1000)
}

// Begin writes e as called now, and returns it for End.
func (r *Recorder) Begin(e Event) Event {
	e.Call = r.Now()
	r.Write(e)
	return e
}

// End writes e as returned now.
func (r *Recorder) End(e Event) {
	e.Return = r.Now()
	r.Write(e)
}

// Note writes e as something that took no time.
func (r *Recorder) Note(e Event) {
	e.Call = r.Now()
	e.Return = e.Call
	r.Write(e)
}

// Write writes e as it is, in one system call. Close reports a failure.
func (r *Recorder) Write(e Event) {
	err := json.NewEncoder(r.file).Encode(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.err = cmp.Or(r.err, err)
}

// Close returns an error if any event was not written.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.file.Close())
}

// Read merges history files into one record, ordered by time of call.
func Read(paths ...string) ([]Event, error) {
	type identity struct {
		op        Op
		call      Time
		run, node string
		harm      Harm
		rank      int
		id        int64
	}
	var events []Event
	begun := map[identity]int{}
	for _, path := range paths {
		err := scan(path, func(e Event) {
			key := identity{e.Op, e.Call, e.Run, e.Node, e.Harm, e.Rank, 0}
			if e.Op == Pin || e.Op == Unpin {
				key.id = e.ID
			}
			if i, ok := begun[key]; ok {
				if events[i] = e; e.Lasted == 0 {
					delete(begun, key)
				}
				return
			}
			if e.Return == 0 {
				begun[key] = len(events)
			}
			events = append(events, e)
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Call, b.Call) })
	return events, nil
}

func scan(path string, each func(Event)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewReader(file)
	for number := 1; ; number++ {
		line, err := lines.ReadBytes('\n')
		last := errors.Is(err, io.EOF)
		if err != nil && !last {
			return err
		}
		if len(bytes.TrimSpace(line)) > 0 {
			e, err := parse(skipTorn(line))
			switch {
			case err == nil:
				each(e)
			case last && errors.Is(err, io.ErrUnexpectedEOF): // its writer died
			default:
				return fmt.Errorf("%s:%d: %w", path, number, err)
			}
		}
		if last {
			return nil
		}
	}
}

// skipTorn drops the start of an event from the front of a line. A kill can end a
// write at a page's edge, and the next writer then goes on from there.
func skipTorn(line []byte) []byte {
	if i := bytes.LastIndex(line, []byte(`{"op":"`)); i > 0 {
		if _, err := parse(line[:i]); errors.Is(err, io.ErrUnexpectedEOF) {
			return line[i:]
		}
	}
	return line
}

var (
	knownOps = []Op{Open, SetUp, Probe, Restore, Checkpoint, Saved, Durable, Skip, Rows, Final, Exit, List, Pin, Unpin, Rollback, Verify,
		Drain, Arrays, Rule, Wrote, Marked, Resumed, Reset, Recover, Header, Node, Fault, Stop, Ended, Repaired, Whole, Sample, Steady, Reference, Foreign, Spared, HandOver, Released, Intrusion, Crash, Await, Status, Grey}
	knownHarms = []Harm{Kill, Wipe, Freeze, Cut, Corrupt, Backup, Slow, Full, StopRank, Clock}
)

// parse is strict, because a misspelt line that was passed over could hide a violation.
func parse(line []byte) (e Event, err error) {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	switch err = decoder.Decode(&e); {
	case err != nil:
	case !slices.Contains(knownOps, e.Op):
		err = fmt.Errorf("unknown op %q; use one of %v", e.Op, knownOps)
	case e.Op == Header && e.Version != Version:
		err = fmt.Errorf("this is version %d of the format, and this kedge reads version %d", e.Version, Version)
	case e.Op == Fault && !slices.Contains(knownHarms, e.Harm):
		err = fmt.Errorf("unknown harm %q; use one of %v", e.Harm, knownHarms)
	case e.Op == Sample && e.Usage == nil:
		err = errors.New("a sample needs a usage")
	}
	return e, err
}
