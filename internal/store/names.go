package store

import (
	"regexp"
	"slices"
	"strings"
)

// topDirs are the directories that Kedge keeps at the top of a store.
var topDirs = []string{"log", "lease", "reserve", "checkpoints", "chain", "legs"}

// topSigns matches the other names there, which a store may lack.
var topSigns = regexp.MustCompile(`^((certificate|credentials|identity)\.pem|checkpoints-apart|\.kedge-(archive|input|stopped)|job|notice(-aside)?|outputs-[0-9a-f]{16}|unheard-pins)$`)

// IsOwn reports whether a key, or a name from a listing of the top, lies under a name that Kedge gives to something in a store.
func IsOwn(key string) bool {
	top, _, _ := strings.Cut(key, "/")
	return slices.Contains(topDirs, top) || topSigns.MatchString(top)
}
