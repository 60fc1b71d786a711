package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halyard.example/kedge/internal/format/ledger"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/store"
)

func isBundle(path string) bool { return filepath.Ext(path) == ".bundle" }

func bundleFiles(dir string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files(dir))), func(path string) bool { return !isBundle(path) })
}

// damage is one way to spoil files.
type damage struct {
	name  string
	spoil func(r *runner, paths []string) error
}

var damages = []damage{
	{"flip", func(r *runner, paths []string) error {
		return eachFile(paths, func(file *os.File, size int64) error { return flip(file, r.rand.Int64N(size), r.rand.IntN(8)) })
	}},
	{"truncate", func(r *runner, paths []string) error {
		return eachFile(paths, func(file *os.File, size int64) error { return file.Truncate(r.rand.Int64N(size)) })
	}},
	{"tear", func(r *runner, paths []string) error { return eachFile(paths, r.tear) }},
	{"swap", func(_ *runner, paths []string) error {
		// Each file gets the bytes of the next, in place, so that an open descriptor sees them too.
		var contents [][]byte
		err := eachFile(paths, func(file *os.File, size int64) error {
			data := make([]byte, size)
			contents = append(contents, data)
			_, err := file.ReadAt(data, 0)
			return err
		})
		next := 0
		return errors.Join(err, eachFile(paths, func(file *os.File, _ int64) error {
			next++
			data := contents[next%len(contents)]
			_, err := file.WriteAt(data, 0)
			return errors.Join(err, file.Truncate(int64(len(data))))
		}))
	}},
}

func damageNamed(name string) damage {
	return damages[slices.IndexFunc(damages, func(d damage) bool { return d.name == name })]
}

// eachFile changes and syncs those of paths that still exist and are not empty.
func eachFile(paths []string, change func(file *os.File, size int64) error) error {
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		info, err := file.Stat()
		if err == nil && info.Size() > 0 {
			err = errors.Join(change(file, info.Size()), file.Sync())
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// tear spoils a file's end as a power cut does on a disk that ignores a flush. From a
// sector in its last 64 KiB on, the file is missing, zero or stale, wholly or in part.
func (r *runner) tear(file *os.File, size int64) error {
	const sector = 512
	from := (size - 1 - r.rand.Int64N(min(size, 64<<10))) / sector * sector
	lost := make([]byte, size-from)
	switch r.rand.IntN(4) {
	case 0:
		return file.Truncate(from)
	case 1: // later sectors overtook this one
		lost = lost[:min(len(lost), sector)]
	case 2:
		for i := range lost {
			lost[i] = byte(r.rand.Uint32())
		}
	}
	_, err := file.WriteAt(lost, from)
	return err
}

func flip(file *os.File, offset int64, bit int) error {
	var b [1]byte
	if _, err := file.ReadAt(b[:], offset); err != nil {
		return err
	}
	b[0] ^= 1 << bit
	_, err := file.WriteAt(b[:], offset)
	return err
}

// spoil damages every bundle on the disks of nodes, or in the store.
func spoil(r *runner, d damage, nodes ...int) {
	r.note(history.Corrupt, d.name, nodes...)
	for _, node := range nodes {
		r.must(d.spoil(r, bundleFiles(r.dirOf(node))))
	}
}

// spoilRecords damages all else that Kedge keeps on the disks of nodes.
func spoilRecords(r *runner, d damage, nodes ...int) {
	r.note(history.Corrupt, d.name+" records", nodes...)
	for _, node := range nodes {
		r.must(d.spoil(r, slices.DeleteFunc(slices.Sorted(maps.Keys(files(r.disk(node)))), isBundle)))
	}
}

// buffersOf returns paths to the buffers of a node's agent.
func buffersOf(r *runner, node int) []string {
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", r.cluster.Pid(node)))
	r.must(err)
	return slices.DeleteFunc(descriptors, func(path string) bool {
		target, _ := os.Readlink(path)
		return !strings.HasPrefix(target, "/memfd:")
	})
}

// spoilMemory flips bits all over the buffers of agents. The job must be stopped,
// since no service can know of a change to a snapshot that is not yet hashed.
func spoilMemory(r *runner, nodes ...int) {
	r.note(history.Corrupt, "memory", nodes...)
	for _, node := range nodes {
		buffers := buffersOf(r, node)
		r.expect(len(buffers) > 0, "buffers to damage", "none")
		r.must(eachFile(buffers, func(file *os.File, size int64) (err error) {
			for offset := r.rand.Int64N(4096); offset < size && err == nil; offset += 32 << 10 {
				err = flip(file, offset, r.rand.IntN(8))
			}
			return err
		}))
	}
}

// copiesOf returns, for each bundle of a durable checkpoint, its files on the disks and in the store.
func copiesOf(r *runner, id uint64) (copies [][]string) {
	st, err := store.Open(r.storeDir())
	r.must(err)
	defer st.Close()
	log, err := ledger.Read(r.ctx, st)
	r.must(err)
	i := slices.IndexFunc(log.GetDurable(), func(d *pb.DurableEntry) bool { return d.Id == id })
	r.expect(i >= 0, fmt.Sprint(id, " in the store log"), log)
	record, err := ledger.ReadManifest(r.ctx, st, log.Durable[i])
	r.must(err)
	for _, bundle := range record.Bundles {
		copies = append(copies, slices.DeleteFunc(bundleFiles(r.Dir), func(path string) bool {
			return !strings.HasPrefix(filepath.Base(path), fmt.Sprintf("%016x", bundle.Id))
		}))
	}
	return copies
}
