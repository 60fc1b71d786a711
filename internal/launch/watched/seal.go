package watched

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// OpenFOAM's function objects write fields into time directories of their own, from which no solver can start.
// Before the first restart set, nothing general tells them from the sets of a program whose input has other names.
// But the solver's own directories always have uniform/time.

var timeDirectories = regexp.MustCompile(`^(|.*?/)(?:processor[^/]*/)?\{time\}(?:/\*)?$`)

// sealOf returns the file that each restart set has, or nothing if the patterns are not those of an OpenFOAM case.
func sealOf(patterns []string) string {
	for _, text := range patterns {
		if pieces := timeDirectories.FindStringSubmatch(filepath.Clean(text)); pieces != nil {
			if _, err := os.Stat(pieces[1] + "system/controlDict"); err == nil {
				return "uniform/time"
			}
		}
	}
	return ""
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

// isPremature tells the directories of writeObjects, which have the seal too, while no restart set is known. They have none
// of a hand-made input's fields, or only some and no other. A solver that does the same loses no more than firstSetWait.
func (s *sets) isPremature(c *set) bool {
	if s.seal == "" || s.saved >= 0 || len(s.model.Start) == 0 || time.Since(s.launched) > firstSetWait {
		return false
	}
	for part := range s.model.Start {
		if s.isSeal(part) {
			return false
		}
	}
	var inputs, others int
	for at := range c.files {
		_, same := s.model.Start[at.part]
		if _, plain := s.model.Start[strings.TrimSuffix(at.part, ".gz")]; same || plain {
			inputs++
		} else if !s.isSeal(at.part) {
			others++
		}
	}
	return inputs == 0 || others == 0 && inputs < len(s.model.Start)
}
