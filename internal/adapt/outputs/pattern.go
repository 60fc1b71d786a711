package outputs

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"halyard.example/kedge/internal/base/errcode"
)

// longestPattern leaves room for a rank's digits in the name of a region.
const longestPattern = 250

// pattern is the name of rank 0's file, or with a rank field that of each rank's. The ranks read it too, in client/c/outputs/output.c.
type pattern string

var rankField = regexp.MustCompile(`\{rank(?::([1-8]))?\}`)

// Check refuses values of --output and --output-flushed that a library job cannot have.
func Check(given []string, flushed bool) error {
	if flushed {
		return errcode.New(errcode.Invalid, "--output-flushed goes with --watch; leave it out, since the library flushes a program's outputs itself")
	}
	_, err := parse(given)
	return err
}

func parse(given []string) (patterns []pattern, err error) {
	for _, text := range given {
		switch {
		case text == "" || len(text) > longestPattern || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) || strings.HasSuffix(text, "/"):
			return nil, errcode.New(errcode.Invalid, "--output %.300q is not a file's path of 1 to %d bytes of UTF-8", text, longestPattern)
		case len(rankField.FindAllString(text, 2)) > 1 || strings.ContainsAny(rankField.ReplaceAllString(text, ""), "{}*?"):
			return nil, errcode.New(errcode.Invalid, "without --watch, --output takes no mark and no wildcard, as %q has; "+
				"give the file that rank 0 writes, or a name with one {rank}, or {rank:4} for four digits", text)
		}
		patterns = append(patterns, pattern(text))
	}
	return patterns, nil
}

// names returns the absolute names of the files, spelt as the ranks spell them.
func (p pattern) names(dir string, ranks int) (names []string) {
	if dir += "/"; filepath.IsAbs(string(p)) {
		dir = ""
	}
	field := rankField.FindStringSubmatch(string(p))
	if field == nil {
		return []string{dir + string(p)}
	}
	digits, _ := strconv.Atoi(field[1]) // 0 if none is given
	for rank := range ranks {
		names = append(names, dir+strings.Replace(string(p), field[0], fmt.Sprintf("%0*d", digits, rank), 1))
	}
	return names
}

// shellWord returns a word from which bash makes the names of the files.
func (p pattern) shellWord(dir string, ranks int) string {
	names, field := p.names(dir, 1), rankField.FindStringSubmatchIndex(string(p))
	if field == nil || ranks == 1 {
		return quoted(names[0])
	}
	first := pattern(string(p)[field[0]:field[1]]).names("", 1)[0][1:]
	after := string(p)[field[1]:]
	return fmt.Sprintf("%s{%s..%d}%s", quoted(strings.TrimSuffix(names[0], first+after)), first, ranks-1, quoted(after))
}

var plainWord = regexp.MustCompile(`^[\w./-]*$`)

func quoted(word string) string {
	if plainWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// resolved returns rank 0's file as a descriptor shows it, so that the other ranks need not each ask the file system.
func (p pattern) resolved(dir string) string {
	above, base := filepath.Split(p.names(dir, 1)[0])
	if resolved, err := filepath.EvalSymlinks(above); err == nil {
		above = resolved
	}
	return filepath.Join(above, base)
}
