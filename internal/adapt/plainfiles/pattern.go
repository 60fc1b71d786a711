package plainfiles

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// number is the place of a rank in a path, as in printf.
var number = regexp.MustCompile(`%(0\d{1,2})?d`)

func expand(pattern string, n int) string {
	return number.ReplaceAllStringFunc(pattern, func(format string) string { return fmt.Sprintf(format, n) })
}

// pattern is a --region or --file: each rank's file, and the name that it is saved under.
type pattern struct {
	name, path string
	file       bool
}

func parsePattern(text string, file bool) (pattern, error) {
	name, path, named := strings.Cut(text, "=")
	if !named && file {
		return pattern{filepath.Base(text), text, true}, nil
	}
	if name = strings.TrimSpace(name); name == "" || path == "" {
		return pattern{}, errcode.New(errcode.Invalid, "%q is not NAME=PATH, such as temperature=restart/temp.%%04d", text)
	}
	return pattern{name, path, file}, nil
}

// sources returns what the pattern names for the rank that has number n.
func (p pattern) sources(n int) ([]source, error) {
	name, path := expand(p.name, n), expand(p.path, n)
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, errcode.New(errcode.Invalid, "%w; every rank needs its file", err)
	case info.IsDir() && p.file:
		return dirSources(path, name)
	case !info.Mode().IsRegular():
		return nil, errcode.New(errcode.Invalid, "%s is not a plain file", path)
	}
	return []source{{name, path, info.Size(), info.ModTime(), p.file, ""}}, nil
}

// dirSources returns the files in dir. It has no way to keep a link.
func dirSources(dir, prefix string) ([]source, error) {
	t, err := readTree(dir)
	if i := slices.IndexFunc(t.Entries, func(e entry) bool { return e.Target != nil }); i >= 0 {
		return nil, errcode.New(errcode.Invalid, "%s in %s is a symbolic link; name it with a --file of its own, or use `kedge files save`", t.Entries[i].Path, dir)
	}
	return t.files(dir, prefix), err
}

// count returns how many ranks have a file, if they are numbered from first on with no gap.
func (p pattern) count(first int) (int, error) {
	path := filepath.Clean(p.path)
	var globs, literals []string
	for _, part := range number.Split(path, -1) {
		globs = append(globs, strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`).Replace(part))
		literals = append(literals, regexp.QuoteMeta(part))
	}
	matches, err := filepath.Glob(strings.Join(globs, "[0-9]*"))
	if err != nil {
		return 0, err
	}
	exact, err := regexp.Compile("^" + strings.Join(literals, `(\d+)`) + "$")
	if err != nil {
		return 0, errcode.New(errcode.Invalid, "%q: %w; give --ranks", p.path, err)
	}
	found := map[int]bool{}
	for _, match := range matches {
		if parts := exact.FindStringSubmatch(match); parts != nil {
			if n, err := strconv.Atoi(parts[1]); err == nil {
				found[n] = true
			}
		}
	}
	numbers := slices.Sorted(maps.Keys(found))
	if len(numbers) == 0 {
		return 0, errcode.New(errcode.Invalid, "no file matches %s", p.path)
	}
	for i, n := range numbers {
		if n < first {
			return 0, errcode.New(errcode.Invalid, "%s is numbered below --first %d", expand(p.path, n), first)
		} else if n != first+i {
			hint := map[bool]string{true: fmt.Sprintf("; if rank 0 has number %d, give --first %[1]d", n)}[i == 0]
			return 0, errcode.New(errcode.Invalid, "%s is missing%s", expand(p.path, first+i), cmp.Or(hint, ", though later ranks have theirs"))
		}
	}
	return len(numbers), nil
}
