package watched

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/gob"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

// verb is what an order asks of a watcher. Every watcher answers each, before any gets the next.
type verb int

const (
	begin   verb = iota // connect, and mark the directories
	fetch               // restore the checkpoint, and compare it with the directories
	prepare             // put aside what does not belong, and cut the outputs
	fill                // write the slices of the files that are missing
	publish             // give those files their names
	observe             // start to watch
	inspect             // say what speaks against a set
	stage               // copy slices of it
	commit              // save what was staged
	discard             // or drop it
	release             // forget the sets up to one
	flush               // report all that has happened
)

type order struct {
	Verb     verb
	Greeting greeting         // begin
	Shared   []string         // prepare: the directories that every node sees
	Key      string           // observe, inspect and release: of a set
	Beside   []string         // inspect: the keys of earlier sets whose files go with it
	AfterNs  int64            // inspect: when the set before was begun
	Label    string           // commit
	Model    remembered       // commit
	Hold     string           // commit: why the checkpoint before it must be pinned
	Pin      bool             // commit
	Step     int64            // commit
	Trial    bool             // observe: a pointer may name an earlier set
	Finished bool             // flush: the program has exited
	Slices   []slice          // stage: to copy; prepare and publish: one of each file to put back, with its text if that is a rival
	Paths    []string         // sorted. prepare: files that are in place; fill: that are not; observe: restored ones; inspect: the set's
	Lengths  map[string]int64 // inspect, the second time: of the outputs in this node's care
}

type greeting struct {
	Patterns
	Run, Store, Socket string
	Rank, Size         int
	NodeWait           time.Duration
	Owner              owner
}

// report is a watcher's answer to an order, or else only its news.
type report struct {
	Answer bool
	Writes []write
	Failed string       // the watcher cannot go on
	Code   errcode.Code // of that
	Gone   bool         // some watcher has, and it is not known which
	Notes  []string     // for the job's log

	Sees         []string // fetch: the directories in which it found the first node's sign
	Saved        *record  // fetch: nil if the job has no checkpoint
	Differing    []string // fetch: files that are not in place as they were saved
	NamesEarlier bool     // fetch: a pointer of the checkpoint has an earlier set's label

	Cleared bool // prepare: an earlier launch's sets were moved aside

	Against string            // inspect, stage and commit: why the set cannot be saved now
	Passing bool              // that may pass with no further write
	Outage  bool              // it is Kedge's own trouble, and says nothing of later sets
	Read    bool              // flush: a restored file has been read on its node
	Redone  string            // flush, in a trial: a restored file that has been written again
	Start   []string          // observe: the files of the newest set that is there
	Files   []slice           // inspect: those that it was asked about, whole
	Outputs map[string]int64  // observe and inspect: the sizes of those in its care
	Extents map[string]extent // inspect: of the outputs that its node has written to
}

// write says that the program has written a file.
type write struct {
	Path       string
	Renamed    bool   // into place
	Again      bool   // after a pause, and it has not grown
	Gone       bool   // it has another name in its set now
	Pointer    *slice // its new version
	ModifiedNs int64
	Listing    int // in which it was found
	Past       past
	Age        time.Duration // of a rename, when it was reported
	heard      time.Time     // by whoever has it now
}

// past says how a write concerns a set that is of no more interest.
type past int

const (
	notPast  past = iota
	newLabel      // no such set was there before
	rewritten
	repacked // a new file has taken the name
)

// slice is some or all of a file.
type slice struct {
	Path       string      `json:"path"`
	Offset     int64       `json:"offset"`
	Length     int64       `json:"length"`
	Bytes      int64       `json:"bytes"` // of the whole file
	Shared     bool        `json:"shared"`
	Mode       fs.FileMode `json:"mode"`
	ModifiedNs int64       `json:"modified_ns"`
	Text       string      `json:"-"` // all that a pointer or a link holds
	Unheard    bool        `json:"-"` // it goes with a set, and was not seen to be written for it
	Ended      bool        `json:"-"` // its format's trailer shows that it was written to its end
}

// Orders and reports travel on the watchers' standard input and output, which
// srun and ssh carry with no port or credential of ours. srun sends its input
// to every task, and keeps an output line whole only up to 1,024 bytes. So a
// message is cut into lines that each name their node.
const (
	linePrefix = "kedge-watch"
	lineBytes  = 540
)

type sender struct {
	mu sync.Mutex
	w  io.Writer
}

func (s *sender) send(node string, message any) error {
	var encoded, lines bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(message); err != nil {
		return err
	}
	for piece := range slices.Chunk(encoded.Bytes(), lineBytes) {
		fmt.Fprintln(&lines, linePrefix, node, base64.StdEncoding.EncodeToString(piece))
	}
	fmt.Fprintln(&lines, linePrefix, node, ".")
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := lines.WriteTo(s.w)
	return err
}

// receive delivers the messages of the nodes that it wants, until r ends. It
// skips other lines, such as a login shell prints.
func receive[T any](r io.Reader, wants func(node string) bool, deliver func(node string, message T)) error {
	pieces := map[string][]byte{}
	lines := bufio.NewScanner(r)
	for lines.Scan() {
		_, line, _ := strings.Cut(lines.Text(), linePrefix+" ")
		node, piece, _ := strings.Cut(strings.TrimSpace(line), " ")
		var err error
		switch {
		case !wants(node):
		case piece != ".":
			pieces[node], err = base64.StdEncoding.AppendDecode(pieces[node], []byte(piece))
		default:
			var message T
			if err = gob.NewDecoder(bytes.NewReader(pieces[node])).Decode(&message); err == nil {
				deliver(node, message)
			}
			delete(pieces, node)
		}
		if err != nil {
			return fmt.Errorf("read a message of the watcher on %s: %w", node, err)
		}
	}
	return lines.Err()
}
