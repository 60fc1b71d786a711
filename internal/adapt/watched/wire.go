package watched

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/gob"
	"fmt"
	"io"
	"io/fs"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rights"
	"halyard.example/kedge/internal/launch/firststart"
)

// verb is what an order asks of a watcher. Every watcher answers each, before any gets the next.
type verb int

const (
	begin     verb = iota // connect, and mark the directories
	fetch                 // restore the checkpoint, and compare it with the directories
	takeStock             // with no checkpoint: say whether the user has brought restart files
	prepare               // put aside what does not belong, and cut the outputs
	fill                  // write the slices of the files that are missing
	publish               // give those files their names
	weigh                 // with no checkpoint: describe a set that is there
	settle                // and put aside what is later than the starting set
	hide                  // after the loss of a node: keep its ranks from the outputs
	observe               // start to watch
	list                  // say which sets there are
	recall                // say whether a restored file has been read
	inspect               // describe a set's files, unless one is open
	check                 // run --check on those, or else their format's
	listOpen              // say which outputs are open for writing
	search                // find where the set cuts the outputs
	stage                 // copy slices of it
	reinspect             // describe it again, and mark the outputs
	confirm               // say whether what was staged has changed since
	commit                // save what was staged
	discard               // or drop it
	release               // forget the sets up to one
	lookOut               // on a node with no ranks: say what was last written there
	greet                 // only answer
	census                // say whether the program has gone from this node
	leave                 // it has from all, so end the start notes
)

type order struct {
	Verb       verb
	Greeting   greeting         // begin
	Shared     []string         // takeStock and prepare: the directories that every node sees
	Brought    string           // prepare: as in any node's report
	Certain    bool             // settle: the outputs' later records are known to be dispensable
	Foreign    bool             // commit: the launch has only brought the set in
	Began      int64            // commit: the step that the launch was given
	Key        string           // of the set that the order is about
	Ended      bool             // list: the program has exited with 0; commit: and this is its last set
	Label      string           // commit
	Step       int64            // commit
	Hold       string           // commit: why the checkpoint before it must be pinned
	Read       bool             // commit: the launch has read the set that it was given
	Superseded []string         // commit and release: the labels of the sets to prune
	Slices     []slice          // stage: to copy; prepare and publish: one of each file to put back
	Paths      []string         // sorted. prepare: files that are in place; fill: that are not; observe: restored ones; commit: Packed, of all nodes
	Moved      []string         // observe: shared names that the first node has moved aside
	Later      []string         // commit: shared outputs that were made after the set
	Lengths    map[string]int64 // reinspect: of the outputs in this node's care
}

type greeting struct {
	Patterns
	Run, Store, Socket     string
	Rank, Size             int
	NodeWait               time.Duration
	Owner                  owner
	Turn                   firststart.Turn
	Host                   string
	LostNodes              bool
	UsersTurn, AfterFinish bool
}

// report is a watcher's answer to an order, or else only its news.
type report struct {
	Answer  bool
	Parting bool         // to census or a later verb
	Stirred bool         // its sets have changed
	Strays  []string     // new files that match nothing
	Failed  string       // the watcher cannot go on
	Code    errcode.Code // of that
	Gone    bool         // some watcher has, and it is not known which
	Notes   []string     // for the job's log
	Moved   []string     // the names that it has moved aside

	Sees      []string // fetch: the directories in which it found the first node's sign
	Saved     *record  // fetch: nil if the job has no checkpoint
	Differing []string // fetch: files that are not in place as they were saved
	Brought   string   // takeStock: a restart file that the user has brought since the last run

	Sets    map[string]listed // list: by key
	Version version           // observe and list: of a fixed name
	Behind  string            // list: a file of an earlier set that was written after the highest was begun
	Touched string            // or one that changed before the launch wrote any set
	World   world             // list: until the launch has saved
	Read    bool              // recall

	Files   []slice         // weigh and the inspections: those in its care, whole
	Checker string          // check: the one that ran
	Open    map[fileID]bool // listOpen
	Cuts    map[string]cut  // search: of the outputs in its care
	Left    []string        // reinspect: the outputs that it has heard leave their names since the set
	Held    []string        // and those in its care that it had open when they did
	Packed  []string        // and those that it has heard another process read since the set
	Later   []string        // and those that it has heard being made since
	Newest  string          // lookOut: a file
	Age     time.Duration   // of its last change

	Against string // why the set cannot be saved now
	Kind    kind   // of that
}

// slice is some or all of a file.
type slice struct {
	Path       string          `json:"path"`
	Offset     int64           `json:"offset"`
	Length     int64           `json:"length"`
	Bytes      int64           `json:"bytes"` // of the whole file
	Shared     bool            `json:"shared"`
	Mode       fs.FileMode     `json:"mode"`
	ModifiedNs int64           `json:"modified_ns"`
	Holders    *rights.Holders `json:"holders,omitempty"`
	Marker     bool            `json:"marker,omitempty"`  // only --done names it
	Linked     bool            `json:"linked,omitempty"`  // it was reached through a link in the set
	Defined    int             `json:"defined,omitempty"` // how many variables it has, in a format that tells
	Filled     int             `json:"filled,omitempty"`  // and how many it has values for
	Inode      uint64          `json:"-"`
	Text       string          `json:"-"` // all that a link holds
	At         moment          `json:"-"` // of a fixed name

	node    int    // that answers for it, in a shape
	savedAs string // the Path in a restored record, which may have been spelled otherwise
}

func (s slice) isLink() bool { return s.Mode&fs.ModeSymlink != 0 }

func alike(a, b []slice) bool { return len(a)+len(b) == 0 || reflect.DeepEqual(a, b) }

func (s slice) stamp() stamp { return stamp{s.Inode, s.Bytes, s.ModifiedNs} }

// Orders and reports travel on the watchers' standard input and output, which
// srun and ssh carry with no port or credential of ours. srun sends its input
// to every task, and keeps an output line whole only up to 1,024 bytes. So a
// message is cut into lines that each name their node.
const (
	linePrefix = "kedge-watch"
	lineBytes  = 540
	everyNode  = "*"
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
