package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/lab/history"
)

// An unchanged program's set is a file for each rank on its node, reopened for each field,
// and one shared file with a piece from each rank. Rank 0 also appends to a shared track.
const (
	ownFiles    = scratch + "/own"
	sharedFiles = scratch + "/shared"
	track       = sharedFiles + "/track"
	fields      = 3
	pieceBytes  = 100_003
	// pieceGap is the longest wait before a piece, so most of the program's time goes to writing.
	pieceGap = 120 * time.Millisecond
)

// What an unchanged program does with its old sets.
const (
	keeps   = "keeps"
	deletes = "deletes" // all but the newest two
	marks   = "marks"   // leaves them to --prune, and marks each as done
	nests   = "nests"   // keeps each in directories of its own
)

// holdFile makes a rank stall before one piece of its next set, for as long as the file exists.
func holdFile(rank, piece int) string { return fmt.Sprint(scratch, "/hold-", rank, "-", piece) }

type unchanged struct {
	run        string
	rank, size int
	habit      string
}

// piece is where some of a rank's bytes lie in a set.
type piece struct {
	path   string
	offset int64
}

// Unchanged is a rank that never calls Kedge. It records which files it is started from, and which it writes.
func Unchanged(historyFile, habit string) error {
	u := unchanged{habit: habit}
	var from int64
	started := strings.Join([]string{os.Getenv("KEDGE_LAUNCH"), os.Getenv("KEDGE_RANK"), os.Getenv("KEDGE_SIZE"), os.Getenv("KEDGE_RESTORED_STEP")}, " ")
	if _, err := fmt.Sscan(started, &u.run, &u.rank, &u.size, &from); err != nil {
		return fmt.Errorf("this is for kedge run --watch: %w", err)
	}
	record, err := history.Append(historyFile)
	if err != nil {
		return err
	}
	defer record.Close()
	e := history.Event{Op: history.Resumed, Run: u.run, Rank: u.rank, Step: from}
	if e.Digest, err = u.read(from); err != nil {
		e.Error = err.Error()
	}
	record.Note(e)
	for step := from + 1; err == nil; step++ {
		data := make([]byte, (fields+1)*pieceBytes)
		var seed [32]byte
		copy(seed[:], fmt.Sprint(u, step))
		_, _ = rand.NewChaCha8(seed).Read(data) // it cannot fail
		begin := func() {
			record.Note(history.Event{Op: history.Wrote, Run: u.run, Rank: u.rank, Step: step, Digest: digest(data)})
		}
		if err = cmp.Or(u.meet(step), u.write(step, data, begin)); err == nil && u.habit == marks {
			record.Note(history.Event{Op: history.Marked, Run: u.run, Rank: u.rank, Step: step})
			err = os.WriteFile(fmt.Sprintf("%s/done.%d.%d", ownFiles, step, u.rank), nil, 0o600)
		}
	}
	return err
}

func (u unchanged) pieces(step int64) (all []piece) {
	whole, part := fmt.Sprintf("%s/whole.%d", sharedFiles, step), fmt.Sprintf("%s/part.%d.%d", ownFiles, step, u.rank)
	if u.habit == nests {
		whole, part = fmt.Sprintf("%s/%d/whole", sharedFiles, step), fmt.Sprintf("%s/%d/%d/fields/part", ownFiles, u.rank, step)
	}
	all = []piece{{whole, int64(u.rank) * pieceBytes}}
	for field := range int64(fields) {
		all = append(all, piece{part, field * pieceBytes})
	}
	return all
}

// read returns the digest of the rank's part of a set, and an error if later work is in its way.
func (u unchanged) read(step int64) (string, error) {
	var want strings.Builder
	for s := range step {
		fmt.Fprintln(&want, s+1)
	}
	if got, _ := os.ReadFile(track); string(got) != want.String() {
		return "", fmt.Errorf("the track was %q", got)
	}
	for _, p := range u.pieces(step + 1) {
		if _, err := os.Stat(p.path); err == nil {
			return "", fmt.Errorf("%s was still there", p.path)
		}
	}
	if step == 0 {
		return "", nil
	}
	var data []byte
	for _, p := range u.pieces(step) {
		file, err := os.ReadFile(p.path)
		if err != nil || int64(len(file)) < p.offset+pieceBytes {
			return "", errors.Join(fmt.Errorf("%s had %d bytes", p.path, len(file)), err)
		}
		data = append(data, file[p.offset:p.offset+pieceBytes]...)
	}
	return digest(data), nil
}

// write calls begin at the last moment before it touches the set.
func (u unchanged) write(step int64, data []byte, begin func()) error {
	time.Sleep(pieceGap) // the computing
	if u.rank == 0 {
		file, err := os.OpenFile(track, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(file, step)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	for i, p := range u.pieces(step) {
		for held := error(nil); held == nil; _, held = os.Stat(holdFile(u.rank, i)) {
			time.Sleep(rand.N(pieceGap))
		}
		if i == 0 {
			begin()
		}
		if err := os.MkdirAll(filepath.Dir(p.path), 0o700); err != nil {
			return err
		}
		file, err := os.OpenFile(p.path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(data[i*pieceBytes:][:pieceBytes], p.offset)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	if u.habit == deletes {
		for _, p := range u.pieces(step - 2) {
			_ = os.Remove(p.path) // several pieces and ranks share a file
		}
	}
	return nil
}

// meet is a barrier through a directory that is not watched.
func (u unchanged) meet(step int64) error {
	dir := filepath.Join(scratch, "barriers", u.run, strconv.FormatInt(step, 10))
	err := os.MkdirAll(filepath.Join(dir, strconv.Itoa(u.rank)), 0o700)
	for arrived := []os.DirEntry(nil); err == nil && len(arrived) < u.size; time.Sleep(2 * time.Millisecond) {
		arrived, err = os.ReadDir(dir)
	}
	return err
}
