// Package plainfiles moves data between checkpoints and plain files.
//
// An export is a directory that Import reads back:
//
//	checkpoint.json        a Summary; it comes last
//	rank0/regions/NAME     a region's bytes; in NAME, % and / are written %25 and %2F
//	rank0/files/PATH       a file, under its own name
//	rank0/regions.json     the description of each region that has one, by name
//	rank0/contents.json    the size and checksum of each of those
package plainfiles

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/dustin/go-humanize/english"
)

const (
	summaryName   = "checkpoint.json"
	describedName = "regions.json"
	contentsName  = "contents.json"
	formatVersion = 1
	regionsDir    = "regions"
	filesDir      = "files"
	// parallel bounds the ranks or files that are copied at once.
	parallel = 8
)

// Summary describes a checkpoint that was moved in or out.
type Summary struct {
	Version     int      `json:"version"`
	ID          uint64   `json:"id"`
	Step        int64    `json:"step"`
	Job         string   `json:"job,omitempty"`
	Ranks       int      `json:"ranks"`
	Bytes       int64    `json:"bytes"`                   // that this process moved
	Label       string   `json:"label,omitempty"`         // by which SCR or VeloC knows it
	Listed      bool     `json:"listed,omitempty"`        // each rank of the export has its contents
	TakenUnixMs int64    `json:"taken_unix_ms,omitempty"` // of an export
	Earlier     []uint64 `json:"earlier,omitempty"`       // the IDs of the exports inside an export
}

func rankDir(rank int) string { return fmt.Sprint("rank", rank) }

const (
	maxFileName = 255
	// continued ends a directory that stands for the start of a name that is too long for one file.
	continued = "%/"
)

// regionFile makes a file's name of any region's name. regionOf undoes it.
func regionFile(name string) string {
	if name == "." || name == ".." {
		return strings.ReplaceAll(name, ".", "%2E")
	}
	file, rest := strings.NewReplacer("%", "%25", "/", "%2F").Replace(name), ""
	for room := maxFileName; len(file) > room; room = maxFileName - 1 {
		file, rest = file[:len(file)-room], continued+file[len(file)-room:]+rest
	}
	return file + rest
}

func regionOf(file string) (string, error) {
	return url.PathUnescape(strings.ReplaceAll(file, continued, ""))
}

func (s Summary) String() string {
	return fmt.Sprintf("checkpoint %d (step %d, %s)", s.ID, s.Step, english.Plural(s.Ranks, "rank", ""))
}
