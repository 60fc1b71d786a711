package snapshot

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"unicode/utf8"
	"unsafe"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/format/bundle"
)

// maxBytes bounds a shard.
const maxBytes = 1 << 44

// file is a region that the agent reads from the rank's directory.
type file struct {
	Region
	mtime int64
}

// table is one snapshot's shared memory. The rank can write to all of it, so
// whatever is used as a size or an index is copied out and then checked.
type table struct {
	*header
	states      []atomic.Uint32
	sideBuffers []byte

	*layout
	spans []span

	mapped []byte
	lock   *os.File // the memfd, opened anew, to test the rank's flock
}

var errMalformed = errcode.New(errcode.Invalid, "the rank sent a malformed request; use one version of Kedge for the library and the agent")

// cut takes n values from the front of b, if it holds that many.
func cut[T any](b *[]byte, n uint32) ([]T, bool) {
	var value T
	size := uint64(n) * uint64(unsafe.Sizeof(value))
	if size > uint64(len(*b)) {
		*b = nil
		return nil, false
	}
	if n == 0 {
		return nil, true
	}
	values := unsafe.Slice((*T)(unsafe.Pointer(&(*b)[0])), n)
	*b = (*b)[size:]
	return values, true
}

func chunksOf(bytes int64) int { return int((bytes + ChunkBytes - 1) / ChunkBytes) }

// layout is a rank's list of regions, as it was sent and as it was understood.
// Few calls change it, and a node may have 100,000 regions. It is never modified.
type layout struct {
	entries bundle.Hash // of their bytes
	names   string

	bytes, indexBytes int64
	regions           []Region
	files             []file
}

// admitList is Rank.AdmitList.
type admitList func(regions, textBytes int64) error

// parse reads a table without its side buffers. b must be aligned to 8 bytes. The last layout may be nil.
func (t *table) parse(b []byte, last *layout, admit admitList) error {
	headers, ok := cut[header](&b, 1)
	if !ok {
		return errMalformed
	}
	t.header = &headers[0]
	n := struct {
		bytes                             uint64
		entries, spans, chunks, nameBytes uint32
	}{t.Bytes, t.Entries, t.Spans, t.Chunks, t.Name_bytes}
	if n.bytes > maxBytes || n.entries > maxEntries || n.spans > n.entries || int(n.chunks) != chunksOf(int64(n.bytes)) {
		return errMalformed
	}
	entries, ok1 := cut[entry](&b, n.entries)
	spans, ok2 := cut[span](&b, n.spans)
	states, ok3 := cut[atomic.Uint32](&b, n.chunks)
	names, ok4 := cut[byte](&b, n.nameBytes)
	if !ok1 || !ok2 || !ok3 || !ok4 {
		return errMalformed
	}
	t.layout, t.states, t.spans = last, states, slices.Clone(spans)
	if last == nil || last.entries != bundle.Sum(bytesOf(entries)) || last.names != string(names) {
		if err := admit(int64(n.entries), int64(n.nameBytes)); err != nil {
			return err
		}
		entries = slices.Clone(entries)
		t.layout = &layout{entries: bundle.Sum(bytesOf(entries)), names: string(names)}
		if !t.understand(entries) {
			return errMalformed
		}
	}
	if t.bytes != int64(n.bytes) || !t.spansFit() {
		return errMalformed
	}
	return nil
}

// text returns a name or a description, if it is well formed.
func (t *layout) text(at, bytes, limit uint32) (string, bool) {
	if bytes > limit || uint64(at)+uint64(bytes) > uint64(len(t.names)) {
		return "", false
	}
	text := t.names[at:][:bytes]
	return text, utf8.ValidString(text) && !strings.Contains(text, "\x00")
}

func (t *layout) understand(entries []entry) bool {
	seen := make(map[string]bool, len(entries))
	t.regions = make([]Region, 0, len(entries))
	var end uint64
	for _, e := range entries {
		name, ok1 := t.text(e.Name_at, uint32(e.Name_bytes), maxName)
		description, ok2 := t.text(e.Description_at, e.Description_bytes, maxDescription)
		if !ok1 || !ok2 || e.Bytes > maxBytes || e.Offset != (end+regionAlign-1)/regionAlign*regionAlign {
			return false
		}
		r := Region{Name: name, File: e.Is_file != 0, Offset: int64(e.Offset), Bytes: int64(e.Bytes), Description: description}
		if r.Name == "" || seen[r.Name] {
			return false
		}
		if r.File {
			if !fs.ValidPath(r.Name) || r.Name == "." {
				return false
			}
			t.files = append(t.files, file{r, e.Mtime_ns})
		} else if len(t.files) > 0 {
			return false // files come last
		}
		seen[r.Name], t.regions, end = true, append(t.regions, r), e.Offset+e.Bytes
	}
	t.bytes, t.indexBytes = int64(end), bundle.IndexBytes(t.regions, int64(end))
	return end <= maxBytes
}

// spansFit says that the spans are in order, and each is inside a region of memory.
func (t *table) spansFit() bool {
	regions := t.regions
	var end uint64
	for _, s := range t.spans {
		if s.Offset < end || s.Offset > maxBytes || s.Bytes == 0 || s.Bytes > maxBytes {
			return false
		}
		end = s.Offset + s.Bytes
		for len(regions) > 0 && regions[0].Offset+regions[0].Bytes < int64(end) {
			regions = regions[1:]
		}
		if len(regions) == 0 || regions[0].File || regions[0].Offset > int64(s.Offset) {
			return false
		}
	}
	return true
}

// pieces calls visit with each part of a list that lies in a chunk. The list is
// in order of offset; extent gives an element's offset and size.
func pieces[T any](list []T, extent func(T) (int64, int64), chunk int, visit func(of T, from, to int64) error) error {
	start, end := int64(chunk)*ChunkBytes, int64(chunk+1)*ChunkBytes
	first := sort.Search(len(list), func(i int) bool {
		offset, bytes := extent(list[i])
		return offset+bytes > start
	})
	for _, element := range list[first:] {
		offset, bytes := extent(element)
		if offset >= end {
			break
		}
		if err := visit(element, max(offset, start), min(offset+bytes, end)); err != nil {
			return err
		}
	}
	return nil
}

func (s span) extent() (int64, int64) { return int64(s.Offset), int64(s.Bytes) }
func (f file) extent() (int64, int64) { return f.Offset, f.Bytes }

func fdPath(f *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", f.Fd()) }

// openTable maps the memfd that a rank sent, and closes it.
func openTable(sent *os.File, last *layout, admit admitList) (*table, error) {
	if sent == nil {
		return nil, noDescriptor()
	}
	defer sent.Close()
	// A table that could shrink would let the rank crash the agent.
	if seals, err := unix.FcntlInt(sent.Fd(), unix.F_GET_SEALS, 0); err != nil || seals&unix.F_SEAL_SHRINK == 0 {
		return nil, errMalformed
	}
	info, err := sent.Stat()
	if err != nil || info.Size() < maxWorkers*ChunkBytes {
		return nil, errMalformed
	}
	t := new(table)
	// The descriptor that was sent carries the rank's flock, and so would its mapping.
	if t.lock, err = os.OpenFile(fdPath(sent), os.O_RDWR, 0); err != nil {
		return nil, err
	}
	if t.mapped, err = unix.Mmap(int(t.lock.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err == nil {
		sideAt := len(t.mapped) - maxWorkers*ChunkBytes
		t.sideBuffers = t.mapped[sideAt:]
		err = t.parse(t.mapped[:sideAt], last, admit)
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *table) fits(b Buffer) bool { return t.bytes <= int64(len(b.Bytes())) }

// rankLetGo says that the rank will never write to the buffer again.
func (t *table) rankLetGo() bool {
	return t.Phase.Load() >= phaseComplete || unix.Flock(int(t.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
}

// voided returns the rank's reason, once the phase is phaseVoid.
func (t *table) voided() *Skipped {
	why := texts(t.Why[:])
	return &Skipped{Cause: why[0], Detail: why[1]}
}

func (t *table) close() {
	_ = unix.Munmap(t.mapped) // fails only if nothing was mapped
	t.lock.Close()
}

// listRegions returns a probe's table.
func listRegions(regions []Region) (*os.File, error) {
	var h header
	var names []byte
	entries := make([]entry, len(regions))
	for i, r := range regions {
		entries[i] = entry{Offset: uint64(r.Offset), Bytes: uint64(r.Bytes), Name_at: uint32(len(names)), Name_bytes: uint16(len(r.Name))}
		if r.File {
			entries[i].Is_file = 1
		}
		names = append(append(names, r.Name...), 0)
		entries[i].Description_at, entries[i].Description_bytes = uint32(len(names)), uint32(len(r.Description))
		names = append(append(names, r.Description...), 0)
		h.Bytes = max(h.Bytes, uint64(r.Offset+r.Bytes))
	}
	h.Entries, h.Name_bytes = uint32(len(entries)), uint32(len(names))
	return newMemfd("kedge-regions", bytesOf(unsafe.Slice(&h, 1)), bytesOf(entries), names)
}

func bytesOf[T any](values []T) []byte {
	var value T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(value)))
}

func newMemfd(name string, contents ...[]byte) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", name, err)
	}
	f := os.NewFile(uintptr(fd), name)
	for _, b := range contents {
		if _, err = f.Write(b); err != nil {
			break
		}
	}
	if err == nil {
		_, err = unix.FcntlInt(f.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	}
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("fill %s: %w", name, err)
	}
	return f, nil
}
