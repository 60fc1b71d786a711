package doctor

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/base/units"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/node/agent"
	"halyard.example/kedge/internal/node/tier"
	"halyard.example/kedge/internal/store"
)

const (
	// 2 kept and 1 on its way.
	checkpointsInStore = 2 + 1

	scratchPrefix = "kedge-doctor-"
	writeAtMost   = 2 * time.Second
	tidyWithin    = 30 * time.Second
)

// nearest returns path, or its nearest parent that exists. Kedge would create the rest.
func nearest(path string) string {
	if abs, err := vfs.Abs(path); err == nil {
		path = abs
	}
	for ; ; path = filepath.Dir(path) {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
			return path
		}
	}
}

func (c Config) disk(ctx context.Context) []Finding {
	if c.Diskless {
		return []Finding{warn("disk", "diskless: a power cut to all nodes goes back to the newest durable checkpoint", "if the nodes have disks, give --dir")}
	}
	const fix = "give --dir a writable directory on this node's own disk"
	dir := cmp.Or(c.Dir, "/var/tmp")
	if err := vfs.CheckOwn(dir, vfs.Shared); errcode.CodeOf(err) == errcode.Denied {
		return []Finding{fail("disk", err.Error(), fix)}
	}
	// A directory of its own, because an agent may hold the lock on dir.
	scratch, err := os.MkdirTemp(nearest(dir), scratchPrefix)
	if err != nil {
		return []Finding{fail("disk", err.Error(), fix)}
	}
	defer os.RemoveAll(scratch)
	disk, err := tier.OpenDisk(scratch, 0, func() {})
	if err != nil {
		cause, _, _ := strings.Cut(strings.ReplaceAll(err.Error(), scratch, dir), "; ")
		return []Finding{fail("disk", cause, fix+", or --diskless")}
	}
	defer disk.Close()
	found := []Finding{space("disk", dir, c.room().Disk*10/9, Fail, "free some space, or give --dir a larger disk")}
	st, err := store.Open(scratch)
	if err != nil {
		return append(found, fail("disk", err.Error(), fix))
	}
	defer st.Close()
	write, read, _, err := c.exercise(ctx, st)
	var work int64
	if err == nil {
		work, err = c.diskWork(ctx, scratch)
	}
	if err != nil {
		return append(found, fail("disk write", err.Error(), fix))
	}
	saving := measured("disk write", write, 2*c.State, "synced", "a node's state and its partner's")
	if interval := agent.Defaults().Interval; float64(2*c.State) > float64(write)*interval.Seconds() {
		saving.Result, saving.Fix = Warn, fmt.Sprintf("that is over the default interval of %v: use a faster disk, or a longer --interval", interval)
	}
	return append(found, saving, measured("disk read", read, c.State, "", "a node's state"), c.onAllCores(diskWorkCheck, work, "to hand to the disk"))
}

func (c Config) store(ctx context.Context) []Finding {
	const fix = "give --store a writable directory that all nodes share, or s3://BUCKET/PREFIX"
	if c.Store == "" {
		return []Finding{warn("store", "not checked", "give --store or set KEDGE_STORE")}
	}
	location, found := c.Store, []Finding(nil)
	if store.IsPath(location) {
		location = nearest(location)
		// Compression may make up for a shortfall.
		found = append(found, space("store", c.Store, checkpointsInStore*c.State*int64(c.Nodes), Warn, "free some space, or check the quota; `kedge list` shows sizes after compression"))
		if c.isOnNode(location) {
			found = append(found, warn("store", "it is in memory, or on the same file system as --dir", "put the store on a file system that all nodes share, and that outlives them"))
		}
	}
	st, err := store.Open(location)
	if err != nil {
		return append(found, fail("store", err.Error(), fix))
	}
	defer st.Close()
	real, _ := st.Location(ctx) // the probe says why there is none
	if err := setup.CheckForSeveralNodes(real); err != nil {
		found = append(found, fail("store links", err.Error(), fix))
	}
	if store.IsPath(real) {
		found = append(found, mount(medium.Type(real), medium.Options(real))...)
	}
	if err := store.Probe(ctx, st); err != nil {
		return append(found, fail("store write", err.Error(), fix))
	}
	if err := store.CheckDeletes(ctx, st); err != nil {
		found = append(found, fail("store", err.Error(), "turn versioning off"))
	}
	found = append(found, c.admission(ctx)...)
	write, read, work, err := c.exercise(ctx, st)
	if err != nil {
		return append(found, fail("store write", err.Error(), fix))
	}
	found = append(found, measured("store write", write, c.State, "from this node", "its state"), measured("store read", read, c.State, "to this node", "its state"),
		c.onAllCores(storeWorkCheck, work, "to verify and hand to the store"))
	if store.SameName(location, c.Store) {
		found = append(found, roster(ctx, st)...)
	}
	return found
}

// admission makes the checks with which an agent begins. The measurements may have been of the nearest directory that exists.
func (c Config) admission(ctx context.Context) []Finding {
	st, err := store.Open(c.Store)
	if err == nil {
		defer st.Close()
		err = c.checkAsAgent(ctx, st)
	}
	if err != nil {
		return []Finding{fail("store", err.Error(), "no agent starts until that is mended")}
	}
	if err := creds.Check(ctx, st); errors.Is(err, creds.ErrOtherKey) {
		return []Finding{fail("store key", err.Error(), "give this node the file that the job's other nodes have")}
	} else if err != nil {
		return []Finding{fail("store key", err.Error(), "no agent starts until that is mended")}
	}
	return nil
}

func (c Config) checkAsAgent(ctx context.Context, st store.Store) error {
	location, err := setup.CheckForAgent(ctx, st)
	if err != nil || c.Diskless {
		return err
	}
	log, _, err := ledger.LastGood(ctx, st)
	if err != nil || log.Number > 0 && len(log.Identity) == 0 { // only an agent settles an old store's identity
		return err
	}
	origin := setup.Origin{Location: location, Identity: log.Identity}
	return setup.CheckOrphans(ctx, st, origin, tier.OtherHomes(cmp.Or(c.Dir, agent.DefaultDir()), origin.Name()))
}

// staging only warns, because a job that protects memory and writes no files needs no room there.
func (c Config) staging(dir string) Finding {
	return space("staging", dir, c.State, Warn, "if the job checkpoints files (kedge_write_path, SCR, VeloC, `kedge files`, --watch), set KEDGE_STAGING to a directory with more room")
}

func (c Config) isOnNode(path string) bool {
	var shared, own unix.Stat_t
	return medium.Check(path).InMemory() ||
		!c.Diskless && unix.Stat(path, &shared) == nil && unix.Stat(nearest(cmp.Or(c.Dir, "/var/tmp")), &own) == nil && shared.Dev == own.Dev
}

func space(check, path string, need int64, short, fix string) Finding {
	var stat unix.Statfs_t
	if err := unix.Statfs(nearest(path), &stat); err != nil {
		return fail(check, fmt.Sprintf("%s: %v", path, err), "check the path and its permissions")
	}
	free := int64(stat.Bavail) * stat.Bsize
	f := ok(check, "%s has %v free", path, units.Size(free))
	if need > 0 {
		f.Detail += fmt.Sprintf(", and needs %v", units.Size(need))
	}
	if free < need {
		f.Result, f.Fix = short, fix
	}
	return f
}

// exercise returns a store's bandwidths, and that of the processors as they write.
func (c Config) exercise(ctx context.Context, st store.Store) (write, read, work int64, err error) {
	dir := scratchPrefix + rand.Text() + "/"
	file := dir + "data"
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyWithin)
		defer cancel()
		err = cmp.Or(err, st.Delete(ctx, file), st.Delete(ctx, dir))
	}()
	block := make([]byte, 8<<20)
	rand.Read(block)
	sent, got := xxh3.New(), xxh3.New()
	start, rate := time.Now(), stopwatch()
	body := &noise{block: block, until: start.Add(writeAtMost)}
	if err := st.Put(ctx, file, io.TeeReader(io.LimitReader(body, c.Sample), sent)); err != nil {
		return 0, 0, 0, err
	}
	write, work, start = perSecond(body.given, start), rate(body.given), time.Now()
	stream, err := st.Read(ctx, file, 0, body.given)
	if err != nil {
		return 0, 0, 0, err
	}
	defer stream.Close()
	if _, err := io.CopyBuffer(got, stream, block); err != nil {
		return 0, 0, 0, err
	}
	if !bytes.Equal(sent.Sum(nil), got.Sum(nil)) {
		return 0, 0, 0, errors.New("a file read back differently from how it was written")
	}
	return write, perSecond(body.given, start), work, nil
}

// noise repeats a block that does not compress, until a time.
type noise struct {
	block []byte
	until time.Time
	given int64
}

func (r *noise) Read(p []byte) (int, error) {
	if r.given > 0 && time.Now().After(r.until) {
		return 0, io.EOF
	}
	n := copy(p, r.block[r.given%int64(len(r.block)):])
	r.given += int64(n)
	return n, nil
}
