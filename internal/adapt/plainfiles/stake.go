package plainfiles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/rights"
)

// stake finds the processes of a run that have the same directory, since each would replace it with its own part.
// Each adds its rank to a directory beside it before the restore, in which all take part. The zero stake is that of a process which is alone.
type stake struct{ dir, own string }

func (p Process) stake(dir string) (stake, error) {
	if p.Count == 1 {
		return stake{}, nil
	}
	prefix := filepath.Join(filepath.Dir(dir), "."+filepath.Base(dir)+".stake-")
	path := fmt.Sprintf("%s%08x", prefix, uint32(xxh3.HashString(p.run)))
	// Of those that shared one, none knew when the others had read it.
	left, _ := filepath.Glob(globQuotes.Replace(prefix) + "????????") // it is quoted
	for _, earlier := range left {
		if earlier != path {
			_ = os.RemoveAll(earlier) // the others try too
		}
	}
	s := stake{dir, filepath.Join(path, fmt.Sprintf("%08d", p.Index))}
	return s, os.MkdirAll(s.own, rights.PrivateDir)
}

// settle follows the restore. Those that share the directory must have the same part, and only the first leads, by putting it in place.
func (s stake) settle(ctx context.Context, part func() string) (leads bool, err error) {
	if s.own == "" {
		return true, nil
	}
	path := filepath.Dir(s.own)
	ranks, err := os.ReadDir(path)
	if err != nil || len(ranks) <= 1 {
		return true, errors.Join(err, os.RemoveAll(path))
	}
	own := part()
	if err := os.Mkdir(filepath.Join(s.own, own), rights.PrivateDir); err != nil {
		return false, err
	}
	for left, began := ranks, time.Now(); len(left) > 0; {
		switch theirs, err := os.ReadDir(filepath.Join(path, left[0].Name())); {
		case err != nil:
			return false, err
		case len(theirs) == 1 && theirs[0].Name() == own:
			left = left[1:]
		case len(theirs) > 0 || ctx.Err() != nil || time.Since(began) > stakeWait:
			return false, errcode.New(errcode.Mismatch, "several processes would restore their own parts to the one directory %s; put %%d in its name, or use storage that each has to itself", s.dir)
		default:
			time.Sleep(stakePoll)
		}
	}
	return ranks[0].Name() == filepath.Base(s.own), nil
}

// sumOfPart tells restored parts apart. An error counts as contents, and whoever builds the part meets it again.
func sumOfPart(k *client.Client, files []client.Entry, described []byte) string {
	sum := xxh3.New()
	for _, e := range files {
		path, _ := k.ReadPath(e.Name)
		f, _ := os.Open(path)
		bytes, _ := io.Copy(sum, f)
		f.Close()
		fmt.Fprintf(sum, "%q %d", e.Name, bytes)
	}
	return fmt.Sprintf("%x-%x", sum.Sum128().Bytes(), xxh3.Hash(described))
}
