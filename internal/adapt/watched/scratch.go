package watched

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/internal/base/vfs"
)

// scratchPrefix starts the names of files that do not outlast a launch.
const scratchPrefix = ".kedge-scratch-"

// owner follows scratchPrefix, since jobs may share a directory. It stands for a job's store and for its restart files.
// Either tells the job's own scratch files, as a store may get another name and a pattern may be corrected.
type owner string

var ownerPieces = regexp.MustCompile(`^([0-9a-f]{16})\.([0-9a-f]{16})\.`)

func ownerOf(store string, patterns []string) owner {
	var absolute []string
	for _, text := range patterns {
		text, _ = vfs.Abs(text) // no relative pattern works without a working directory
		absolute = append(absolute, text)
	}
	return owner(fmt.Sprintf("%016x.%016x.", xxh3.HashString(store), xxh3.HashString(strings.Join(sorted(absolute), "\x00"))))
}

// ownsScratch reports whether a name is that of a scratch file of this job. Those of earlier releases name no owner.
func (o owner) ownsScratch(name string) bool {
	rest, isScratch := strings.CutPrefix(name, scratchPrefix)
	theirs := ownerPieces.FindStringSubmatch(rest)
	return isScratch && (theirs == nil || strings.HasPrefix(string(o), theirs[1]) || strings.HasSuffix(string(o), theirs[2]+"."))
}

func (o owner) scratch(dir, name string) string {
	return filepath.Join(dir, scratchPrefix+string(o)+name)
}
