package watched

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// OpenFOAM's function objects write fields into time directories of their own, from which no solver can start.
// Before the first restart set, nothing general tells them from the sets of a program whose input has other names.
// But the solver's own directories always have uniform/time.

var timeDirectories = regexp.MustCompile(`^(|.*?/)(?:processor[^/]*/)?\{time\}(?:/\*)?$`)

// sealOf returns the file that each restart set has and the directory of the case's settings, or nothing if the patterns are not those of an OpenFOAM case.
func sealOf(patterns []string) (seal, settings string) {
	for _, text := range patterns {
		if pieces := timeDirectories.FindStringSubmatch(filepath.Clean(text)); pieces != nil {
			if _, err := os.Stat(pieces[1] + "system/controlDict"); err == nil {
				return "uniform/time", pieces[1] + "system"
			}
		}
	}
	return "", ""
}

// writingObjects finds that function object under either of its names, or a file from elsewhere that could have it.
var writingObjects = regexp.MustCompile(`writeObjects|writeRegisteredObject|#s?include\w*\s+"[^"]*/`)

// mayWriteObjects reports whether anything but the solver could write a sealed directory.
func mayWriteObjects(settings string) (may bool) {
	err := walk(settings, func(path string, e fs.DirEntry) bool {
		text, _ := os.ReadFile(path) // the solver could not read it either
		may = may || writingObjects.Match(text)
		return !may && e.IsDir()
	})
	return may || err != nil
}

func (s *sets) isSeal(part string) bool {
	return strings.HasSuffix(strings.TrimSuffix(part, ".gz"), "/"+s.seal)
}

func (s *sets) isUnsealed(c *set) bool {
	for at := range c.files {
		if s.isSeal(at.part) {
			return false
		}
	}
	return s.seal != ""
}

// fieldOf is the name of a part's file, which OpenFOAM reads whether or not it is compressed.
func fieldOf(part string) string { return strings.TrimSuffix(filepath.Base(part), ".gz") }

// isCarried reports whether a part is state that a solver carries from step to step, and silently makes up if it is missing.
// A hand-made input has none, but once the program has written one, every restart set needs it.
func (s *sets) isCarried(part string) bool {
	return s.seal != "" && (fieldOf(part) == "phi" || fieldOf(part) == "cumulativeContErr")
}

// hasOnlyFields reports whether a set has nothing of what the solver is known to carry.
func (s *sets) hasOnlyFields(c *set) bool {
	carried := len(where(s.model.required(), s.isCarried))
	return carried > 0 && len(where(s.lacking(c), s.isCarried)) == carried
}

// solversMark is a file that OpenCFD's releases write only at the solver's own times.
const solversMark = "functionObjectProperties"

// isPremature tells the directories of writeObjects, which have the seal too, while no restart set is known. They have a velocity
// without a flux or a density, or none of a hand-made input's fields, or nothing else. A solver that does the same, and leaves no mark,
// loses no more than firstSetWait unless its case uses writeObjects.
func (s *sets) isPremature(c *set) bool {
	if s.seal == "" || s.saved >= 0 {
		return false
	}
	var inputs, others int
	has := map[string]bool{}
	for at := range c.files {
		has[fieldOf(at.part)] = true
		if _, input := s.model.Start[strings.TrimSuffix(at.part, ".gz")]; input && !s.isCarried(at.part) {
			inputs++
		} else if !s.isSeal(at.part) {
			others++
		}
	}
	given := slices.DeleteFunc(slices.Collect(maps.Keys(s.model.Start)), s.isCarried)
	handMade := len(given) > 0 && !slices.ContainsFunc(given, s.isSeal)
	partial := has["U"] && !has["phi"] && !has["rho"] || handMade && (inputs == 0 || others == 0)
	return partial && !has[solversMark] && (time.Since(s.launched) < firstSetWait || mayWriteObjects(s.settings))
}
