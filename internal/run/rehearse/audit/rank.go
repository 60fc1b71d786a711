package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"strconv"
	"strings"
	"time"
)

// image is a rank's variables at the audited checkpoint. Their values are in a file beside it, one after the other.
type image struct {
	Variables   []variable
	Bytes, Sums []uint64
	Processes   []int // a trial that got their IDs back could signal a stranger
}

// visit is one call of a rank, which waits meanwhile (client/c/calls/audit.c).
type visit struct {
	memory
	dir  Dir
	rank string
	plan plan
}

// Visit does the audit's work on its parent process, a rank. The moment is "saved" at the audited checkpoint, "restored" after
// a restore, and "next" at the checkpoint after. mem is the rank's /proc/self/mem, and regions has a sum and a name on each line.
func Visit(moment, rank, ranks string, mem, regions *os.File) error {
	v, parent := visit{memory: memory{file: mem}, dir: Dir(os.Getenv(dirEnv)), rank: rank}, os.Getppid()
	size, err := strconv.Atoi(ranks)
	if err = errors.Join(err, v.dir.read(planFile, &v.plan)); err != nil {
		return err
	}
	a := answer{Rank: rank, Ranks: size}
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", parent))
	if err == nil {
		v.mappings, err = parseMaps(string(maps))
	}
	switch {
	case err != nil:
	case moment == saved && v.plan.Run == 0:
		err = v.save(&a, parent)
	case moment == restored && v.plan.Run > 0:
		err = v.restore(&a)
	case moment == next:
		err = v.measure(&a, regions)
	default:
		return nil
	}
	if err != nil {
		a.Failure = err.Error()
	}
	if err := v.dir.write(answers(v.plan.Run, moment)+"/"+rank, a); err != nil || moment != restored {
		return err
	}
	// This rank may be about to crash the job, so it waits until the others have answered too.
	for other := 0; other < size && os.Getppid() == parent; {
		if _, err := os.Stat(v.dir.path(fmt.Sprint(answers(v.plan.Run, moment), "/", other))); err == nil {
			other++
		} else {
			time.Sleep(20 * time.Millisecond)
		}
	}
	return nil
}

func (v visit) imageFile() string  { return "images/" + v.rank }
func (v visit) valuesPath() string { return v.dir.path("values-" + v.rank) }

func (v visit) save(a *answer, pid int) error {
	program, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	if err != nil {
		return err
	}
	values, err := os.Create(v.valuesPath())
	if err != nil {
		return err
	}
	defer values.Close()
	im := image{Processes: relatives(pid)}
	var end uint64
	im.Variables, a.Unseen = survey(v.memory, program)
	for i, place := range locate(v.memory, im.Variables) {
		sum := v.sum(place, im.Variables[i].Holes)
		if sum == 0 {
			place.Bytes = 0 // a pointer dangles
		}
		if err := v.pieces(place, im.Variables[i].Holes, func(offset uint64, _, plain []byte) (err error) {
			// Static arrays are often far larger than the part that is used.
			if bytes.Count(plain, []byte{0}) < len(plain) {
				_, err = values.WriteAt(plain, int64(end+offset))
			}
			return err
		}); err != nil {
			return err
		}
		im.Bytes, im.Sums, end = append(im.Bytes, place.Bytes), append(im.Sums, sum), end+place.Bytes
	}
	return errors.Join(values.Truncate(int64(end)), values.Close(), v.dir.write(v.imageFile(), im))
}

// restore finds what differs from the image, which is never what was saved, and puts back what the plan names.
func (v visit) restore(a *answer) error {
	var im image
	if err := v.dir.read(v.imageFile(), &im); err != nil {
		return err
	}
	values, err := os.Open(v.valuesPath())
	if err != nil {
		return err
	}
	defer values.Close()
	var end uint64
	for i, place := range locate(v.memory, im.Variables) {
		each, earlier := im.Variables[i], io.NewSectionReader(values, int64(end), int64(im.Bytes[i]))
		if end += im.Bytes[i]; im.Bytes[i] == 0 || v.sum(place, each.Holes) == im.Sums[i] {
			continue
		}
		s := Suspect{ID: each.ID, Name: each.Name, Bytes: im.Bytes[i], Flag: isFlag(earlier), Resized: place.Bytes != im.Bytes[i]}
		if a.Suspects = append(a.Suspects, s); v.plan.PutBack[s.ID] && !s.Resized && !namesAny(earlier, im.Processes) {
			if err := v.putBack(place, each.Holes, earlier); err != nil {
				return fmt.Errorf("put back %s: %w", s.Name, err)
			}
		}
	}
	return nil
}

// isFlag reports whether a value could be a logical one.
func isFlag(value *io.SectionReader) bool {
	b := make([]byte, word)
	n, _ := value.ReadAt(b, 0) // it may be shorter
	return value.Size() <= word && bytes.Count(b[:n], []byte{0})+bytes.Count(b[:n], []byte{1}) == n
}

// measure sums all that the rank holds.
func (v visit) measure(a *answer, regions *os.File) error {
	var im image
	if err := v.dir.read(v.imageFile(), &im); errors.Is(err, fs.ErrNotExist) {
		return errors.New("it took no checkpoint at that step this time; have the job checkpoint at fixed steps")
	} else if err != nil {
		return err
	}
	a.Variables, a.Regions = map[string]uint64{}, map[string]uint64{}
	for i, place := range locate(v.memory, im.Variables) {
		a.Variables[im.Variables[i].ID] = v.sum(place, im.Variables[i].Holes)
	}
	lines, err := io.ReadAll(io.NewSectionReader(regions, 0, math.MaxInt64))
	for line := range strings.Lines(string(lines)) {
		if sum, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "); err == nil {
			a.Regions[name], err = strconv.ParseUint(sum, 16, 64)
		}
	}
	return err
}
