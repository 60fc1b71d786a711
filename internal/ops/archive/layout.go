// Package archive moves data between checkpoints and plain files.
//
// An export is a directory that Import reads back:
//
//	checkpoint.json        a Summary; it comes last
//	rank0/regions/NAME     a region's bytes; in NAME, % and / are written %25 and %2F
//	rank0/files/PATH       a file, under its own name
//	rank0/regions.json     the description of each region that has one, by name
package archive

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
)

const (
	summaryName   = "checkpoint.json"
	describedName = "regions.json"
	formatVersion = 1
	regionsDir    = "regions"
	filesDir      = "files"
	// parallel bounds the ranks or files that are copied at once.
	parallel = 8
)

// Summary describes a checkpoint that was moved in or out.
type Summary struct {
	Version int    `json:"version"`
	ID      uint64 `json:"id"`
	Step    int64  `json:"step"`
	Job     string `json:"job,omitempty"`
	Ranks   int    `json:"ranks"`
	Bytes   int64  `json:"bytes"` // that this process moved
}

func rankDir(rank int) string { return fmt.Sprint("rank", rank) }

// regionFile makes one file name of any region's name. url.PathUnescape undoes it.
func regionFile(name string) string {
	if name == "." || name == ".." {
		return strings.ReplaceAll(name, ".", "%2E")
	}
	return strings.NewReplacer("%", "%25", "/", "%2F").Replace(name)
}

func (s Summary) String() string {
	return fmt.Sprintf("checkpoint %d (step %d, %s)", s.ID, s.Step, english.Plural(s.Ranks, "rank", ""))
}
