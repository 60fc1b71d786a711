// Package audit names the state that a program forgot to save.
//
// A first run records each rank's static variables at one checkpoint, and their sums at the next, where it is ended.
// Trials then resume from that checkpoint. The variables that differ after the restore are the suspects. Each trial
// puts some of them back, to see which are needed to arrive where the first run did. See journal/forgotten-state.md.
package audit

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	dirEnv   = "KEDGE_AUDIT_DIR"
	planFile = "plan"
	// The moments at which a rank is visited.
	saved, restored, next = "saved", "restored", "next"
)

// plan tells the ranks what to do in a run.
type plan struct {
	Run     int // 0 is the first, and the others are trials
	PutBack map[string]bool
}

// answer is what one rank says at one moment.
type answer struct {
	Rank               string
	Ranks              int
	Failure            string
	Unseen             []string
	Suspects           []Suspect
	Regions, Variables map[string]uint64
}

// Suspect is a variable that differs between a checkpoint and its restore.
type Suspect struct {
	ID, Name string
	Bytes    uint64
	Flag     bool // it could be a logical value, such as "this is set up"
	Resized  bool // it is an array that the resumed run has not allocated alike, so it cannot be put back
	Standing Standing
}

// Outcome is what the ranks said in one run.
type Outcome struct {
	Unseen   []string
	Restored bool
	Suspects []Suspect
	// Arrived is whether the job came to its next checkpoint. If so, these have the sums of its results, and of its variables by ID.
	Arrived   bool
	Results   map[Result]uint64
	Variables map[string]uint64
}

// Result is a region that the job saves, or a file that it writes.
type Result struct {
	Name string
	File bool
}

// Dir is the directory through which a rehearsal and its ranks talk.
type Dir string

// Env has a job's ranks call the program kedge, to audit the checkpoint of a step.
func (d Dir) Env(kedge string, step int64) []string {
	return []string{"KEDGE_AUDITOR=" + kedge, fmt.Sprint("KEDGE_AUDIT_STEP=", step), dirEnv + "=" + string(d)}
}

// Plan prepares a run.
func (d Dir) Plan(run int, putBack []Suspect) error {
	for _, moment := range []string{saved, restored, next} {
		if err := os.MkdirAll(d.path(answers(run, moment)), 0o700); err != nil {
			return err
		}
	}
	return d.write(planFile, plan{run, ids(putBack)})
}

// Arrived reports whether every rank waits at the next checkpoint.
func (d Dir) Arrived(run int) bool {
	var first answer
	files, _ := os.ReadDir(d.path(answers(run, next))) // Outcome tells of an error
	return d.read(answers(run, next)+"/0", &first) == nil && len(files) == first.Ranks
}

// Outcome gathers the answers of a run that has ended.
func (d Dir) Outcome(run int) (Outcome, error) {
	o := Outcome{Arrived: d.Arrived(run), Results: map[Result]uint64{}, Variables: map[string]uint64{}}
	listed := map[string]bool{}
	for _, moment := range []string{saved, restored, next} {
		files, err := os.ReadDir(d.path(answers(run, moment)))
		if err != nil {
			return o, err
		}
		for _, file := range files {
			var a answer
			if err := d.read(answers(run, moment)+"/"+file.Name(), &a); err != nil {
				return o, err
			} else if a.Failure != "" {
				return o, fmt.Errorf("rank %s: %s", a.Rank, a.Failure)
			}
			o.Unseen, o.Restored = append(o.Unseen, a.Unseen...), o.Restored || moment == restored
			for _, s := range a.Suspects {
				if !listed[s.ID] {
					o.Suspects, listed[s.ID] = append(o.Suspects, s), true
				}
			}
			for name, sum := range a.Regions {
				o.Results[Result{Name: name}] += xxh3.HashStringSeed(a.Rank, sum)
			}
			for id, sum := range a.Variables {
				o.Variables[id] += xxh3.HashStringSeed(a.Rank, sum)
			}
		}
	}
	o.Unseen = slices.Compact(slices.Sorted(slices.Values(o.Unseen)))
	return o, nil
}

func answers(run int, moment string) string { return fmt.Sprint(run, "-", moment) }

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

// write makes a file appear whole.
func (d Dir) write(name string, value any) error {
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(value); err != nil {
		return err
	} else if err := os.MkdirAll(filepath.Dir(d.path(name)), 0o700); err != nil {
		return err
	}
	draft := d.path(fmt.Sprintf("draft-%x", xxh3.HashString(name)))
	if err := os.WriteFile(draft, b.Bytes(), 0o600); err != nil {
		return err
	}
	return os.Rename(draft, d.path(name))
}

func (d Dir) read(name string, value any) error {
	b, err := os.ReadFile(d.path(name))
	if err != nil {
		return err
	}
	return gob.NewDecoder(bytes.NewReader(b)).Decode(value)
}
