package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
)

// note says where the work in a restart directory began. Each `kedge files` is a
// run of its own, so this is all that links a save to the command before it. It
// lies beside the directory, where the program does not see it.
type note struct {
	// The checkpoint that the directory was last restored from or saved as.
	ID   uint64 `json:"id,omitempty"`
	Step int64  `json:"step,omitempty"`
	// Or, while the job has none, the fingerprint of what the directory first held.
	Start string `json:"start,omitempty"`
}

func noteOf(info client.Info) note { return note{ID: info.ID, Step: info.Step} }

func noteName(dir string) string { return "." + filepath.Base(dir) + ".kedge" }

// readNote returns the empty note, which proves nothing, if dir has none.
func readNote(dir string) (n note, err error) {
	path := filepath.Join(filepath.Dir(dir), noteName(dir))
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return n, nil
	} else if err == nil {
		err = json.Unmarshal(text, &n)
	}
	if err != nil {
		return n, errcode.New(errcode.Invalid, "read %s: %w; delete that file", path, err)
	}
	return n, nil
}

func (n note) write(ctx context.Context, dir string) error {
	if err := putJSON(ctx, filepath.Dir(dir), noteName(dir), n); err != nil {
		return fmt.Errorf("%w; the next save needs it, so keep the directory where you can write beside it", err)
	}
	return nil
}

// noFiles is the fingerprint of a directory that is missing or has no files.
const noFiles = "no files"

// fingerprint covers the names and bytes of dir's files. It leaves out their
// times, so that a script may copy the same input in again.
func fingerprint(dir string) (string, error) {
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
		return noFiles, nil
	}
	t, err := readTree(dir)
	sources := t.files(dir, "")
	if err != nil || len(sources) == 0 {
		return noFiles, err
	}
	sum := xxh3.New()
	for _, s := range sources {
		fmt.Fprintf(sum, "%q %d\n", s.name, s.bytes)
		f, err := os.Open(s.path)
		if err != nil {
			return "", err
		}
		_, err = io.Copy(sum, f)
		if err := errors.Join(err, f.Close()); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%x", sum.Sum128().Bytes()), nil
}

// startAlike is a restore for one of several ranks whose job has no checkpoint.
// If an earlier launch died before its first save, the ranks that survived hold
// its work and the others do not, and to go on would mix the two. It returns
// where such work was moved to. That is never deleted, since no checkpoint has it.
func startAlike(ctx context.Context, dir string, o RestoreOptions) (old string, err error) {
	now, err := fingerprint(dir)
	if err != nil {
		return "", err
	}
	before, err := readNote(dir)
	switch {
	case err != nil:
		return "", err
	case before.Start == "" || o.AsIs:
		return "", note{Start: now}.write(ctx, dir)
	case before.Start == now:
		return "", nil
	case before.Start == noFiles && o.Relaunched:
		// Between two launches of one `kedge run`, only the job itself has written.
		fresh, err := makeFresh(dir)
		if err != nil {
			return "", err
		}
		return replace(dir, fresh)
	}
	return "", errcode.New(errcode.Unsafe, "the job has no checkpoint, and %s has changed since it first started, so the ranks may hold different steps; put back what every rank's directory held then, or give --as-is to start from what they hold now", dir)
}
