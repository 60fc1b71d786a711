package watched

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math"
	"regexp"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// output is a pattern of appended files, and how their records begin.
type output struct {
	pattern
	given    string // the pattern, as the user wrote it
	mark     string
	by       naming           // that of the sets
	loneTime bool             // the mark is a time and a blank
	lines    []*regexp.Regexp // of the mark
}

// outputs are all the patterns of --output.
type outputs []output

func (all outputs) dirs() (dirs []string) {
	for _, o := range all {
		dirs = append(dirs, o.dir)
	}
	return sorted(dirs)
}

// restOfNumber keeps a mark that ends with {step} from taking 1.5e+01 for step 1.
const restOfNumber = `((?:\.[0-9]+)?(?:\.?[eEdD][-+][0-9]+)?)`

// legendLine matches "1. energy", in a legend, and "2. Oslo 8", as Fortran prints the time 2. A mark with no other text cannot tell them apart.
var legendLine = regexp.MustCompile(`^[ \t]*[0-9]+\.[ \t]+[^-+.0-9 \t\r\n]`)

// markedBytes is how much of a line a mark can match.
const markedBytes = 64 << 10

var (
	markWord        = regexp.MustCompile(`\{[a-z]+\}| +|.`)
	markExpressions = map[string]string{
		"*": `.*?(?:\.{2,})?`, // the last of a row of dots is no decimal point
		"?": ".", rankField: "[0-9]+",
		string(byStep): `[ \t]*([0-9]+)`,
		string(byTime): `[ \t]*([-+]?\.?[0-9]+(?:(?:[-_:.T]|\.?[eEdD][-+]?)[0-9]+)*\.??)`,
	}
	fortranExponent = strings.NewReplacer("d", "e", "D", "e")
)

func compileOutput(text string, by naming) (o output, err error) {
	file, mark := splitOutput(text)
	if o.pattern, err = compilePattern(file); err != nil {
		return o, err
	} else if o.naming != byRename || len(o.elements) > 1 {
		return o, errcode.New(errcode.Invalid, "--output %q names appended files in a fixed directory, so the name takes no {step} or {time}; use * in it", file)
	} else if !strings.Contains(mark, string(by)) || strings.Count(mark, string(byStep))+strings.Count(mark, string(byTime)) != 1 {
		return o, errcode.New(errcode.Invalid, "--output %q must say how each record begins, with one %s, as in --output '%s=%[2]s '; "+
			"for a binary file, have the program begin a new one at each set instead", text, by, file)
	}
	o.mark, o.by = mark, by
	o.loneTime = strings.TrimRight(strings.TrimLeft(mark, " "), " *") == string(byTime) && strings.Contains(mark, "} ")
	for line := range strings.Lines(strings.NewReplacer(`\n`, "\n", `\t`, "\t").Replace(mark)) {
		expression := `^[ \t]*`
		for _, word := range markWord.FindAllString(strings.TrimLeft(line, " "), -1) {
			if known, isField := markExpressions[word]; isField {
				expression += known
			} else if word[0] == ' ' {
				expression += `[ \t]+`
			} else {
				expression += regexp.QuoteMeta(word)
			}
		}
		if strings.HasSuffix(line, "\n") {
			expression += `[ \t\r]*\n`
		} else if strings.HasSuffix(line, string(byStep)) {
			expression += restOfNumber
		}
		compiled, err := regexp.Compile(expression)
		if err != nil {
			return o, errcode.New(errcode.Invalid, "--output %q: %w", text, err)
		}
		o.lines = append(o.lines, compiled)
	}
	return o, nil
}

// checkSplit takes an output that has no file, and fails if it would have one were an = in its mark part of its name.
func (o output) checkSplit() (err error) {
	for i, c := range o.mark {
		if p, wrong := compilePattern(o.text + "=" + o.mark[:i]); c == '=' && wrong == nil {
			// A directory that cannot be read has no such file.
			_ = walk(p.dir, func(path string, _ fs.DirEntry) bool {
				if p.has(path) {
					err = errcode.New(errcode.Invalid, `--output names the file %q, which does not exist, and not %q; write \= for an = in a file's name`, o.text, path)
				}
				return false
			})
		}
	}
	return err
}

// rowStart is where a record begins.
type rowStart struct {
	offset              int64
	key, label, printed string
	unclear             bool // it may be a legend's line instead
}

// scan visits the records from a line's offset on, until visit returns false. It returns the offset of that record. If it comes
// to the end instead, it returns the offset of what may yet become a record: an unfinished line, or a mark's first lines.
func (o output) scan(f io.ReaderAt, offset int64, visit func(rowStart) bool) (end int64, err error) {
	type begun struct {
		rowStart
		lines int
	}
	var marks []begun // that the last lines could be the start of, oldest first
	lines := bufio.NewReaderSize(io.NewSectionReader(f, offset, math.MaxInt64-offset), markedBytes)
	for {
		head, length, err := readLine(lines)
		if marks = append(marks, begun{rowStart: rowStart{offset: offset}}); errors.Is(err, io.EOF) {
			return marks[0].offset, nil
		} else if err != nil {
			return 0, err
		}
		going := marks[:0]
		for _, m := range marks {
			texts := o.lines[m.lines].FindSubmatch(head)
			if texts == nil {
				continue
			} else if m.lines++; len(texts) > 1 {
				m.label, m.printed = labelOf(texts[1:])
				m.key, m.unclear = o.by.key(m.label), o.loneTime && legendLine.Match(head)
			}
			if m.lines < len(o.lines) {
				going = append(going, m)
			} else if !visit(m.rowStart) {
				return m.offset, nil
			}
		}
		marks, offset = going, offset+length
	}
}

// labelOf takes a label's text, and perhaps the rest of its number. It also returns the two together.
func labelOf(texts [][]byte) (label, printed string) {
	if len(texts) == 1 || len(texts[1]) == 0 {
		label = fortranExponent.Replace(string(texts[0]))
		return label, label
	}
	printed = fortranExponent.Replace(string(texts[0]) + string(texts[1]))
	step, _ := strconv.ParseFloat(printed, 64) // an infinite one is refused like a fraction
	return strconv.FormatFloat(step, 'f', -1, 64), printed
}

// readLine returns as much of a whole line as the reader's buffer holds.
func readLine(r *bufio.Reader) (head []byte, length int64, err error) {
	head, err = r.ReadSlice('\n')
	if length = int64(len(head)); errors.Is(err, bufio.ErrBufferFull) {
		head = bytes.Clone(head)
	}
	for errors.Is(err, bufio.ErrBufferFull) {
		var more []byte
		more, err = r.ReadSlice('\n')
		length += int64(len(more))
	}
	return head, length, err
}
