package watched

import (
	"cmp"
	"fmt"

	"halyard.example/kedge/internal/base/errcode"
)

// outputFile finds records in one file of an --output.
type outputFile struct {
	output
	path string
}

func fileOf(m matcher, path string) outputFile { return outputFile{m.output[m.outputOf(path)], path} }

// scanFile is scan for an output's name.
func (o outputFile) scanFile(from int64, visit func(rowStart) bool) (end int64, err error) {
	f, _, err := open(o.path)
	if err != nil {
		return 0, fmt.Errorf("read an output: %w", err)
	}
	defer f.Close()
	return o.scan(f, from, visit)
}

// eachRecord leaves out the unclear lines.
func (o outputFile) eachRecord(from int64, visit func(rowStart) bool) (end int64, err error) {
	return o.scanFile(from, func(r rowStart) bool { return r.unclear || visit(r) })
}

// firstKey is "" if the file has no record, or cannot be read.
func (o outputFile) firstKey() (key string) {
	_, _ = o.eachRecord(0, func(r rowStart) bool {
		key = r.key
		return false
	})
	return key
}

// laterRecord finds where a restore cuts an output that has no mark, which is at its first record after a set.
// With no set, only records up to 0 belong to the start.
func (o outputFile) laterRecord(key string) (offset int64, label string, err error) {
	key = cmp.Or(key, o.by.key("0"))
	var doubt unclearLine
	offset, err = o.scanFile(0, func(r rowStart) bool {
		if doubt.pass(r, key); !r.unclear && (r.key > key || len(r.key) != len(key)) {
			label = r.label
		}
		return label == ""
	})
	if err == nil && doubt.key != "" {
		err = errcode.New(errcode.Unsafe, "it is not known where to cut an output, since %s", doubt.advice(o.path))
	}
	return offset, label, err
}

// lastRecord finds the last record or unclear line that begins in an output's first bytes. It has no key if there is none, or the file cannot be read.
func (o outputFile) lastRecord(bytes int64) (last rowStart) {
	for from, back := bytes, int64(markedBytes); last.key == "" && from > 0; back *= 8 {
		from = max(bytes-back, 0)
		_, _ = o.scanFile(from, func(r rowStart) bool {
			if inMidLine := r.offset == from && from > 0; !inMidLine && r.offset < bytes {
				last = r
			}
			return r.offset < bytes
		})
	}
	return last
}

// unclearLine is the lowest such line after a set's last record that, as a record, would be later than the set.
type unclearLine struct{ key, label string }

// pass takes the lines up to the first clear record after the set. One with a lower label shows that the line was no record.
func (u *unclearLine) pass(r rowStart, setKey string) {
	isLower := u.key == "" || r.key < u.key
	if r.unclear && isLower && r.key > setKey {
		*u = unclearLine{r.key, r.label}
	} else if !r.unclear && isLower {
		*u = unclearLine{}
	}
}

func (u unclearLine) advice(path string) string {
	return fmt.Sprintf("%s has a line that begins with %q, which may be a record or a legend; if it is a record, give the mark '{time} ?', "+
		"and otherwise have the legend's lines begin with #", path, u.label)
}
