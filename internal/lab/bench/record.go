package bench

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const recordSuffix = ".record.json.gz"

// Record is what one machine saw of one trial. Times are on the first machine's clock.
// All of a trial's records are alike, but for Host, Machines and Ranks.
type Record struct {
	System            string
	Turn, Host, Hosts int
	Interval          time.Duration // of work between checkpoints, in the job that the trial stands for
	PackedShare       float64       // of its checkpoints cost what the first did
	Rests             bool          // its drain can

	Alone, Idle, Drain Span
	First              Save
	Saves              []Save
	Figures            map[string]float64

	Step     time.Duration
	StepEnds []time.Duration // if the whole job met at each barrier
	Machines []Times         // otherwise the ends of each machine's own steps
	Ranks    []Gaps
}

// Span is a stretch of time.
type Span struct{ From, To time.Duration }

// Save is one checkpoint. Its span begins when the pause ends.
type Save struct {
	Span
	Pause, ToSaved time.Duration
	AgentSeconds   float64 // for a GiB
}

// Times are moments, in order.
type Times []time.Duration

// MarshalJSON writes the microseconds from each to the next.
func (times Times) MarshalJSON() ([]byte, error) {
	numbers, last := []int64{}, int64(0)
	for _, t := range times {
		numbers, last = append(numbers, t.Microseconds()-last), t.Microseconds()
	}
	return json.Marshal(numbers)
}

// UnmarshalJSON undoes MarshalJSON.
func (times *Times) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, (*[]time.Duration)(times))
	var last time.Duration
	for i, number := range *times {
		last += number * time.Microsecond
		(*times)[i] = last
	}
	return err
}

// Taker is who had a rank's core.
type Taker int

// The takers of a gap.
const (
	Unseen   Taker = iota // no other thread ran: an interrupt, or the hypervisor
	Library               // an agent, or another thread of a rank
	Kernel                // one of its threads
	Network               // the process that carries a virtual network's traffic
	Stranger              // any other program
)

// Gap is a time for which a rank was off its core.
type Gap struct {
	Span
	Taker Taker
}

// Gaps are one rank's, in order.
type Gaps []Gap

// MarshalJSON writes three numbers for each gap: microseconds since the last one, its own, and its taker.
func (gaps Gaps) MarshalJSON() ([]byte, error) {
	numbers, last := []int64{}, int64(0)
	for _, g := range gaps {
		from, to := g.From.Microseconds(), g.To.Microseconds()
		numbers, last = append(numbers, from-last, to-from, int64(g.Taker)), to
	}
	return json.Marshal(numbers)
}

// UnmarshalJSON undoes MarshalJSON.
func (gaps *Gaps) UnmarshalJSON(text []byte) error {
	var numbers []time.Duration
	err := json.Unmarshal(text, &numbers)
	for last := time.Duration(0); len(numbers) >= 3; numbers = numbers[3:] {
		from := last + numbers[0]*time.Microsecond
		last = from + numbers[1]*time.Microsecond
		*gaps = append(*gaps, Gap{Span{from, last}, Taker(numbers[2])})
	}
	return err
}

func (r *Record) write(dir string) error {
	if dir == "" {
		return nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(dir, fmt.Sprintf("%d-%d-%d%s", r.Alone.From.Milliseconds(), r.Turn, r.Host, recordSuffix)))
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

func readRecord(path string) (r *Record, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r = &Record{}
	return r, json.NewDecoder(packed).Decode(r)
}

// Read finds the records at any depth in these directories, and joins those of each trial into one.
func Read(dirs []string) ([]*Record, error) {
	trials := map[Span]map[int]*Record{}
	visit := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, recordSuffix) {
			return err
		}
		r, err := readRecord(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if trials[r.Alone] == nil {
			trials[r.Alone] = map[int]*Record{}
		}
		trials[r.Alone][r.Host] = r
		return nil
	}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, visit); err != nil {
			return nil, err
		}
	}
	var records []*Record
	for _, hosts := range trials {
		parts := slices.Collect(maps.Values(hosts))
		whole := parts[0]
		if len(parts) != whole.Hosts {
			return nil, invalid("trial %d, of %s, has records from %d of its %d machines", whole.Turn+1, whole.System, len(parts), whole.Hosts)
		}
		for _, part := range parts[1:] {
			whole.Ranks = append(whole.Ranks, part.Ranks...)
			whole.Step, whole.Machines = max(whole.Step, part.Step), append(whole.Machines, part.Machines...)
			maps.Copy(whole.Figures, part.Figures)
		}
		records = append(records, whole)
	}
	if len(records) == 0 {
		return nil, invalid("there is no file named *%s in %s", recordSuffix, strings.Join(dirs, " or "))
	}
	slices.SortFunc(records, func(a, b *Record) int { return cmp.Compare(a.Alone.From, b.Alone.From) })
	return records, nil
}
