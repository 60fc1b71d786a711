package data_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/adapt/plainfiles"
	"halyard.example/kedge/internal/lab/ocean"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/reader"
	"halyard.example/kedge/test/testenv"
)

// user types commands in a directory, on node 0 of a cluster.
type user struct {
	testing.TB
	*local.Cluster
	home string
}

func newUser(t testing.TB, config local.Config) user {
	return user{t, localtest.Up(t, config), localtest.Dir(t)}
}

// defineSave makes `save` a `kedge files save` after the newest checkpoint, since each line has a shell of its own.
const defineSave = `save() { kedge files save --after "$(kedge list | awk '$1 ~ /^[0-9]+$/ && $1 > id { id = $1 } END { print id ? id : 0 }')" "$@"; }
`

func (u user) command(line string) *exec.Cmd {
	cmd := testenv.Command(u, "sh", "-ec", defineSave+line)
	cmd.Dir = u.home
	cmd.Env = append(append(cmd.Env, u.Env(0)...), "KEDGE_LOCAL_DIR="+u.Dir(), "PATH="+filepath.Dir(u.Binary())+":"+os.Getenv("PATH"))
	return cmd
}

func (u user) run(line string) string {
	u.Helper()
	return testenv.Output(u, u.command(line))
}

func (u user) fails(line, want string) {
	u.Helper()
	out, err := u.command(line).CombinedOutput()
	require.Error(u, err, "%s\n%s", line, out)
	require.Contains(u, string(out), want, line)
}

func (u user) summary(line string) (s plainfiles.Summary) {
	u.Helper()
	cmd := u.command(line)
	cmd.Stderr = u.Output()
	out, err := cmd.Output()
	require.NoError(u, err, line)
	require.NoError(u, json.Unmarshal(out, &s))
	return s
}

func (u user) random(name string, size int) []byte {
	data, path := make([]byte, size), filepath.Join(u.home, name)
	rand.Read(data)
	require.NoError(u, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(u, os.WriteFile(path, data, 0o600))
	return data
}

// describe lists all that a program could tell of a directory.
func (u user) describe(name string) map[string]string {
	root, all := filepath.Join(u.home, name), map[string]string{}
	require.NoError(u, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		require.NoError(u, err)
		if target, err := os.Readlink(path); err == nil {
			all[strings.TrimPrefix(path, root)] = "link to " + target
		} else {
			all[strings.TrimPrefix(path, root)] = fmt.Sprint(info.Mode(), info.ModTime(), sum(path))
		}
		return nil
	}))
	return all
}

func TestImportThenExportWithNoCluster(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	var fields [][]byte
	for rank, size := range []int{5<<20 + 3, 0, 1, 2 << 20, 100_000} {
		fields = append(fields, u.random(fmt.Sprintf("in/temp.%03d", rank+1), size))
		u.random(fmt.Sprintf("in/pickup %d/a/b.nc", rank+1), 1000*rank)
	}
	const patterns = ` --region ../sea/temp=in/temp.%03d --file "pickup=in/pickup %d"`
	u.fails("kedge import --first 1"+patterns, "give --step")
	u.fails("kedge import --step 7"+patterns, "give --first 1")
	u.fails("kedge import --step 7 --first 1 --ranks 6"+patterns, "temp.006")
	u.fails("kedge import --step 7 --first 1 --region a=in/temp.%03d --region a=in/temp.001", `both named "a"`)
	u.fails("kedge export out", "durable checkpoint not found")
	imported := u.summary("kedge import --json --step 7 --first 1" + patterns)
	u.fails("kedge import --step 8 --first 1"+patterns, "--force")

	require.NoError(t, u.Wipe("all"))
	exported := u.summary("kedge export --json out")
	require.Equal(t, []any{imported.ID, int64(7), 5, imported.Bytes}, []any{exported.ID, exported.Step, exported.Ranks, exported.Bytes})
	u.run(`for r in 0 1 2 3 4; do cmp in/temp.00$((r+1)) out/rank$r/regions/..%2Fsea%2Ftemp; diff -r "in/pickup $((r+1))" out/rank$r/files/pickup; done`)
	u.fails("kedge export out", "nothing is overwritten")
	stream := fmt.Sprintf("kedge export %d - --region ../sea/temp --rank ", imported.ID)
	require.True(t, bytes.Equal(fields[0], []byte(u.run(stream+"0"))))
	require.Equal(t, fields[0][2<<20-5:][:10], []byte(u.run(stream+"0 --offset 2097147 --length 10")))
	u.fails(stream+"5", "ranks 0 to 4")
	u.fails(stream+"2 --length 2", "has 1 bytes")

	// The export goes into another job, from a launcher with fewer processes than ranks.
	other := user{t, localtest.Up(t, local.Config{}), u.home}
	other.run("kedge run --ranks 3 -- kedge import out")
	require.NoError(t, other.Wipe("node1"))
	other.run("kedge export again; diff -r -x checkpoint.json -x contents.json out again")
}

func TestAJobResumesFromAnImportAfterANodeLoss(t *testing.T) {
	t.Parallel()
	const model = " -- kedge ocean --width 64 --height 64 --steps 60 "
	u := newUser(t, local.Config{})
	u.run("kedge run" + model + "--stop-at 25; kedge export out")

	other := user{t, localtest.Up(t, local.Config{Nodes: 4, Spares: 1}), u.home}
	other.run("kedge import out")
	require.NoError(t, other.Wipe("node2"))
	var resumed, plain ocean.Log
	fmt.Fprint(&resumed, other.run("kedge run"+model))
	fmt.Fprint(&plain, u.run(strings.TrimPrefix(model, " --")+"--mode none"))
	require.EqualValues(t, 25, resumed.Last(ocean.Started).Step)
	require.NotEmpty(t, plain.Last(ocean.Finished).Digest)
	require.Equal(t, plain.Last(ocean.Finished).Digest, resumed.Last(ocean.Finished).Digest)
}

// The store is slow, so the checkpoints are only saved when they are asked for.
func TestExportDrainsFirst(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{Keep: 3, AgentArgs: []string{"--drain-rate", "1MB/s"}})
	var saved []plainfiles.Summary
	for i := range 3 {
		u.random(fmt.Sprint("d", i, "/restart"), 2_000_000)
		saved = append(saved, u.summary(fmt.Sprintf("mkdir -p d; cp d%d/restart d; save --json d", i)))
	}
	require.NoError(t, u.Wipe("node0"))
	u.run("kedge export newest; diff -r d2 newest/rank0/files")
	u.run(fmt.Sprint("kedge export ", saved[1].ID, " older; diff -r d1 older/rank0/files"))
}

func TestFilesAlone(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	require.Equal(t, "no checkpoint yet\n0\n", u.run("kedge files restore restart; test ! -e restart"))
	u.fails("save restart", "no such file")
	u.fails("mkdir restart; save restart", "holds no files")
	u.random("restart/ocean.0100", 3<<20)
	u.random("restart/ice/état 1.nc", 10)
	u.random("restart/done", 0)
	u.run("cd restart; mkdir empty; ln -s ocean.0100 latest; chmod 750 done; touch -d 2001-01-01 ocean.0100")
	want := u.describe("restart")
	require.EqualValues(t, 1, u.summary("save --json restart").Step)
	require.EqualValues(t, 2, u.summary("save --json restart/").Step)

	require.NoError(t, u.Wipe("node0"))
	const elsewhere = "kedge local exec --rotate 2 -- kedge files restore "
	u.random("restart/ocean.0200", 5)
	crashed := u.describe("restart")
	u.fails("cd restart; "+elsewhere+".", "from outside")
	u.run(elsewhere + "restart; mv restart.replaced-* kept")
	require.Equal(t, want, u.describe("restart"))
	require.Equal(t, crashed, u.describe("kept"))
	u.run(elsewhere + "--delete kept")
	require.Equal(t, want, u.describe("kept"))
	require.Equal(t, "kept\nrestart\n", u.run("ls -A -I '.*.kedge'"))
}

// With no checkpoint, a restore waits for no other rank, and the save after it starts a new run.
func TestFilesRestoreOnALateRankFindsNoCheckpoint(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{})
	u.run(`export KEDGE_RUN=late KEDGE_SIZE=2
rank() { mkdir d$1; echo $1 >d$1/f; for verb in restore "save --after 0"; do KEDGE_RANK=$1 kedge files $verb d$1; done; }
rank 0 &
until kedge events | grep -q -e '-2 began'; do sleep 0.1; done
rank 1; wait $!`)
}

// Each rank's script is the loop of a program that only knows its own directory.
func TestFilesInAScriptThroughANodeLoss(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{Nodes: 4, Spares: 1})
	require.NoError(t, os.WriteFile(filepath.Join(u.home, "job.sh"), []byte(`set -e
kedge files restore --delete 'disk%d'
mkdir -p disk$KEDGE_RANK; log=disk$KEDGE_RANK/log; touch $log
while n=$(wc -l <$log); [ $n -lt 12 ]; do
  echo $KEDGE_RANK $n >>$log
  if [ $KEDGE_RANK.$n = 2.5 ] && mkdir once; then rm -r disk2; kedge local kill --wipe node2; exit 1; fi
  kedge files save 'disk%d'
done
`), 0o600))
	out := u.run("kedge run -- sh job.sh")
	require.Contains(t, out, "node4 takes the place of node2")
	require.Regexp(t, `restored checkpoint \d+ \(step 5, 4 ranks\)`, out)
	require.Contains(t, out, "(step 12) is durable")
	u.run(`for r in 0 1 2 3; do seq -f "$r %g" 0 11 | cmp - disk$r/log; done`)
}

func TestReader(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{PlainStore: true})
	u.random("before.0", 1000)
	want := u.random("field.0", 70<<20+17)
	u.run("kedge import --step 3 --region a=before.%d --region field=field.%d")
	require.NoError(t, u.Wipe("all"))

	c, err := reader.Open(t.Context(), u.Store(), 0)
	require.NoError(t, err)
	defer c.Close()
	require.WithinDuration(t, time.Now(), c.Taken, time.Hour)
	regions, err := c.Regions(t.Context(), 0)
	require.NoError(t, err)
	require.ElementsMatch(t, []reader.Region{{Name: "a", Bytes: 1000}, {Name: "field", Bytes: int64(len(want))}}, regions)
	var streamed bytes.Buffer
	require.NoError(t, c.Copy(t.Context(), &streamed, 0, "field", 9, -1))
	require.True(t, bytes.Equal(want[9:], streamed.Bytes()))
	var readers errgroup.Group
	got := make([]byte, len(want))
	for from, piece := 0, 3<<20+1; from < len(want); from += piece {
		readers.Go(func() error {
			return c.ReadAt(t.Context(), 0, "field", got[from:min(from+piece, len(want))], int64(from))
		})
	}
	require.NoError(t, readers.Wait())
	require.True(t, bytes.Equal(want, got))
	_, err = c.Read(t.Context(), 0, "absent")
	require.ErrorIs(t, err, reader.ErrNotFound)

	u.run(`printf 'bit rot' | dd of="$(find "$KEDGE_STORE" -name '*.bundle')" bs=1 seek=40000000 conv=notrunc`)
	_, err = c.Read(t.Context(), 0, "field")
	require.ErrorIs(t, err, reader.ErrCorrupt)
	u.fails("kedge export out", "corrupt")
	require.Empty(t, u.run("ls -A out"))
}

func TestReaderReadsAChunkOnceForItsSmallParts(t *testing.T) {
	t.Parallel()
	u := newUser(t, local.Config{PlainStore: true})
	want := map[string][2][]byte{}
	for name, size := range map[string]int{"a": 1000, "b": 2000, "c": 5 << 20} {
		want[name] = [2][]byte{u.random(name+".0", size), u.random(name+".1", size+1)}
	}
	u.run("kedge import --step 3 --region a=a.%d --region b=b.%d --region c=c.%d")
	require.NoError(t, u.Wipe("all"))
	c, err := reader.Open(t.Context(), u.Store(), 0)
	require.NoError(t, err)
	defer c.Close()
	readAll := func(piece int) {
		for rank := range 2 {
			for name, data := range want {
				got := make([]byte, len(data[rank]))
				for from := 0; from < len(got); from += piece {
					require.NoError(t, c.ReadAt(t.Context(), rank, name, got[from:min(from+piece, len(got))], int64(from)))
				}
				require.True(t, bytes.Equal(data[rank], got), "%s of rank %d", name, rank)
			}
		}
	}
	readAll(70001)
	u.run(`find "$KEDGE_STORE" -name '*.bundle' -delete`)
	readAll(999)
}

func sum(path string) string {
	data, _ := os.ReadFile(path) // a directory has none
	return fmt.Sprintf("%x", sha256.Sum256(data))
}
