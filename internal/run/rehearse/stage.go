package rehearse

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/units"
)

const (
	dirPrefix = "kedge-rehearsal-"
	// The working directory is copied for each run, up to this much.
	maxBytes, maxFiles = 4 << 30, 50_000
	// above is how many directories above the working directory are mirrored, for paths such as ../input.
	above = 2
)

// stage is a rehearsal's directory. Every run has the same path in it, since a program may record where it ran.
type stage struct {
	real        string // the user's working directory
	dir         string
	start, work string // the copy that each run begins with, and the one that it runs in
	mentions    *regexp.Regexp
}

// newStage copies the working directory into a new one under parent. Kedge itself changes the files that patterns name.
func newStage(ctx context.Context, parent string, patterns []string) (s *stage, err error) {
	s = &stage{}
	typed, err := os.Getwd()
	if err == nil {
		s.real, err = filepath.EvalSymlinks(typed)
	}
	if err != nil {
		return nil, err
	}
	if !utf8.ValidString(typed + s.real) {
		return nil, errcode.New(errcode.Invalid, "the working directory's path %q is not UTF-8; rename it, or rehearse in another", s.real)
	}
	s.mentions = regexp.MustCompile(`(^|[^\w./-]|^-\w)(?:` + regexp.QuoteMeta(typed) + "|" + regexp.QuoteMeta(s.real) + `)($|[/:,;'"\s])`)
	paths, err := survey(s.real)
	if err != nil {
		return nil, err
	}
	if !filepath.IsAbs(parent) {
		parent = filepath.Join(s.real, parent)
	}
	if s.dir, err = os.MkdirTemp(parent, dirPrefix); err != nil {
		return nil, errcode.New(errcode.Invalid, "%w; choose a --dir that you can write", err)
	}
	s.start = filepath.Join(s.dir, "start")
	err = s.mirror()
	if err == nil {
		err = copyAll(ctx, s.start, s.real, paths, func(path, target string) (string, error) { return s.relink(path, target, patterns) })
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(s.dir))
	}
	return s, nil
}

// survey lists what is to be copied of dir: all but stores and rehearsals.
func survey(dir string) (paths []string, err error) {
	var bytes int64
	err = fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if entry.IsDir() && path != "." && (strings.HasPrefix(entry.Name(), dirPrefix) || entry.Name() == ".git" || isStore(filepath.Join(dir, path))) {
			return fs.SkipDir
		}
		if paths, bytes = append(paths, path), bytes+info.Size(); bytes > maxBytes || len(paths) > maxFiles {
			return errcode.New(errcode.Invalid, "each run gets a copy of the working directory, which has over %s or %d files; rehearse in a new one, with links to the large inputs",
				units.Size(maxBytes), maxFiles)
		}
		return nil
	})
	return paths, err
}

func isStore(dir string) bool { return exists(dir+"/credentials.pem") && exists(dir+"/log") }

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// mirror chooses the path of the runs, and gives it the neighbours that the working directory has.
func (s *stage) mirror() error {
	elements := strings.Split(s.real[1:], "/")
	fixed := max(len(elements)-above, 0)
	source := "/" + filepath.Join(elements[:fixed]...)
	s.work = filepath.Join(s.dir, "run")
	for _, next := range elements[fixed:] {
		if err := os.Mkdir(s.work, 0o700); err != nil {
			return err
		}
		neighbours, _ := os.ReadDir(source) // other users' directories may be closed
		for _, n := range neighbours {
			if n.Name() == next {
				continue
			} else if err := os.Symlink(filepath.Join(source, n.Name()), filepath.Join(s.work, n.Name())); err != nil {
				return err
			}
		}
		source, s.work = filepath.Join(source, next), filepath.Join(s.work, next)
	}
	return nil
}

// relink returns the target for the copy of a link: the copy of its file, or else the same file.
func (s *stage) relink(path, target string, patterns []string) (string, error) {
	if !filepath.IsAbs(target) {
		target = filepath.Join(s.real, filepath.Dir(path), target)
	}
	if final, err := filepath.EvalSymlinks(filepath.Join(s.real, path)); err == nil {
		target = final
	}
	if inside, _ := filepath.Rel(s.real, target); filepath.IsLocal(inside) {
		return filepath.Rel(filepath.Dir(path), inside)
	}
	depth := strings.Count(path, "/") + 1
	for _, pattern := range globs(patterns) {
		if elements := strings.Split(filepath.Clean(pattern), "/"); matches([]string{filepath.Join(elements[:min(depth, len(elements))]...)}, path) {
			return "", errcode.New(errcode.Unsafe, "a restore would change your real files through the link %s, which leads to %s; rehearse in a directory without that link", path, target)
		}
	}
	return target, nil
}

// moved returns an argument or a variable with the runs' directory in place of the user's.
func (s *stage) moved(text string) string {
	return s.mentions.ReplaceAllString(text, "${1}"+strings.ReplaceAll(s.work, "$", "$$")+"${2}")
}

// fresh gives the next run its directory.
func (s *stage) fresh(ctx context.Context) error {
	paths, err := survey(s.start)
	if err != nil {
		return err
	}
	return copyAll(ctx, s.work, s.start, paths, func(_, target string) (string, error) { return target, nil })
}

// takeStrays removes what a run has made beside or above its working directory, and returns the paths from there.
func (s *stage) takeStrays() (paths []string) {
	for up := ".."; strings.HasPrefix(filepath.Join(s.work, up), s.dir+"/"); up += "/.." {
		entries, _ := os.ReadDir(filepath.Join(s.work, up)) // the next run fails if it has gone
		for _, e := range entries {
			path := filepath.Join(up, e.Name())
			target, _ := os.Readlink(filepath.Join(s.work, path))
			if target != filepath.Join(s.real, path) && !strings.HasPrefix(s.work+"/", filepath.Join(s.work, path)+"/") {
				paths = append(paths, path)
				_ = os.RemoveAll(filepath.Join(s.work, path)) // it is found again if it stays
			}
		}
	}
	return paths
}

// tidy leaves only the runs' files and logs.
func (s *stage) tidy() error {
	return errors.Join(os.RemoveAll(s.start), os.RemoveAll(s.dir+"/run"), os.RemoveAll(s.dir+"/bin"))
}

func copyAll(ctx context.Context, to, from string, paths []string, relink func(path, target string) (string, error)) error {
	for _, path := range paths {
		source, copied := filepath.Join(from, path), filepath.Join(to, path)
		info, err := os.Lstat(source)
		switch {
		case err != nil:
		case info.IsDir():
			err = os.Mkdir(copied, 0o700)
		case info.Mode().IsRegular():
			err = copyFile(copied, source, info)
		case info.Mode()&fs.ModeSymlink != 0:
			var target string
			if target, err = os.Readlink(source); err == nil {
				target, err = relink(path, target)
			}
			if err == nil {
				err = os.Symlink(target, copied)
			}
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// copyFile keeps the file's time, by which written tells the job's files from the user's.
func copyFile(to, from string, info fs.FileInfo) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode().Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Close(), os.Chtimes(to, info.ModTime(), info.ModTime()))
}

// written returns the files that a run has made or changed in dir, and when it last did.
func (s *stage) written(dir string) (times map[string]time.Time, err error) {
	times = map[string]time.Time{}
	err = fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		now, err := entry.Info()
		if before, absent := os.Lstat(filepath.Join(s.start, path)); err == nil && (absent != nil || !before.ModTime().Equal(now.ModTime())) {
			times[path] = now.ModTime()
		}
		return err
	})
	return times, err
}

var field = regexp.MustCompile(`\{[^{}]*\}`)

// globs turns the patterns of --watch and --output into ones for matches.
func globs(patterns []string) (all []string) {
	for _, p := range patterns {
		all = append(all, field.ReplaceAllString(strings.NewReplacer(`\`, `\\`, "[", `\[`).Replace(p), "*"))
	}
	return all
}

// matches reports whether one of the patterns names a path, or a directory that it is in.
func matches(patterns []string, path string) bool {
	isDots := path == "." || path == ".." // which no wildcard means
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		ok, _ := filepath.Match(filepath.Clean(pattern), path) // they have been checked
		return ok && !isDots || pattern == path || filepath.Clean(pattern) == path
	}) || path != "." && path != "/" && matches(patterns, filepath.Dir(path))
}
