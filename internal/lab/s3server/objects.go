package s3server

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"halyard.example/kedge/internal/base/vfs"
)

func (x exchange) naming() naming {
	meta := maps.Clone(x.Header)
	maps.DeleteFunc(meta, func(name string, _ []string) bool { return !strings.HasPrefix(name, "X-Amz-Meta-") })
	return naming{x.key, x.Header.Get("If-None-Match") == "*", meta}
}

func (s *Server) put(x exchange) error {
	file, err := s.files.create(s.team.draftKey(x.key))
	if err != nil {
		return err
	}
	defer discard(file)
	claimed, err := s.receive(x, file.Name(), 0)
	if err != nil {
		s.files.room.free(claimed)
		return err
	}
	tag, err := s.finish(x.Context(), file, claimed, x.naming())
	x.w.Header().Set("ETag", tag)
	return err
}

func discard(draft *os.File) {
	_ = os.Remove(draft.Name()) // it may have its name by now
	draft.Close()
}

// finish makes an object of a draft, for which so much room is claimed, and returns its ETag.
func (s *Server) finish(ctx context.Context, draft *os.File, claimed int64, as naming) (string, error) {
	info, err := draft.Stat()
	if err = errors.Join(err, draft.Sync()); err != nil {
		s.files.room.free(claimed)
		return "", err
	}
	path, err := s.team.publish(ctx, draft.Name(), info, as)
	s.files.room.settle(path, claimed)
	return etag(info), err
}

const (
	blockBytes = 1 << 20
	alignBytes = 64 << 10 // direct I/O needs at most a page, and the largest pages are this size
)

var blocks = sync.Pool{New: func() any {
	b := make([]byte, blockBytes+alignBytes)
	return (*[blockBytes]byte)(b[-uintptr(unsafe.Pointer(&b[0]))%alignBytes:])
}}

// receive writes the request's body into a draft, and returns the room that it has claimed.
func (s *Server) receive(x exchange, draft string, offset int64) (claimed int64, err error) {
	if x.ContentLength < 0 {
		return 0, refusal{http.StatusLengthRequired, "MissingContentLength", "the request does not give its length"}
	}
	file, err := vfs.OpenFile(draft, os.O_WRONLY, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	body := &transfer{ctx: x.Context(), throttle: &s.throttle, from: io.TeeReader(x.Body, sum), count: bundleCounter(x.key, &s.throttle.counters.BytesWritten), writing: true}
	defer body.end()
	room := &claim{capacity: s.files.room, from: body}
	block := blocks.Get().(*[blockBytes]byte)
	defer blocks.Put(block)
	for left, direct := x.ContentLength, false; left > 0 && err == nil; {
		data := block[:min(left, blockBytes)]
		if _, err = io.ReadFull(room, data); err != nil {
			break
		}
		// The page cache would cost more than all the rest.
		if aligned := offset%alignBytes == 0 && len(data)%alignBytes == 0; aligned != direct {
			file.SetDirect(aligned)
			direct = aligned
		}
		_, err = file.WriteAt(data, offset)
		offset, left = offset+int64(len(data)), left-int64(len(data))
	}
	if given := x.Header.Get("X-Amz-Checksum-Crc32c"); err == nil && given != "" && given != base64.StdEncoding.EncodeToString(sum.Sum(nil)) {
		body.uncount()
		err = refusal{http.StatusBadRequest, "BadDigest", "the body does not match its CRC32C"}
	}
	return room.taken, err
}

// endMarkBytes is what a leader reads of a bundle, at any time, to see that it was not cut short.
const endMarkBytes = 8

func bundleCounter(key string, counter *int64) *int64 {
	if strings.HasSuffix(key, ".bundle") {
		return counter
	}
	return nil
}

func (s *Server) get(x exchange) error {
	at, err := s.team.locate(x.Context(), x.key)
	if err != nil {
		return err
	} else if at.Server != s.team.index {
		return s.team.pass(x, at.Server)
	}
	file, meta, err := s.files.open(at.Key)
	if err != nil {
		if now, unknown := s.team.locate(x.Context(), x.key); unknown != nil || now != at {
			return errMoved
		}
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	} else if info.IsDir() {
		return errNoKey
	} else if wanted := x.Header.Get("If-Match"); wanted != "" && strings.Trim(wanted, `"`) != strings.Trim(etag(info), `"`) {
		return errUnmet
	}
	header, status := x.w.Header(), http.StatusOK
	offset, length, isRange := parseRange(x.Header.Get("Range"), info.Size())
	if isRange && length <= 0 {
		return refusal{http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "the range is past the object's end"}
	} else if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return err
	} else if isRange {
		status = http.StatusPartialContent
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, info.Size()))
	}
	maps.Copy(header, meta)
	header.Set("ETag", etag(info))
	header.Set("Last-Modified", info.ModTime().UTC().Format(http.TimeFormat))
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(length, 10))
	x.w.WriteHeader(status)
	body := &transfer{ctx: x.Context(), throttle: &s.throttle, count: bundleCounter(x.key, &s.throttle.counters.BytesRead)}
	if isRange && length <= endMarkBytes {
		body.count = nil
	}
	defer body.end()
	if x.Method == http.MethodGet && body.send(x.w, file, length) != nil {
		panic(http.ErrAbortHandler) // it is too late for a status
	}
	return nil
}

// parseRange takes the whole object if the header is not one range, as S3 does.
func parseRange(header string, size int64) (offset, length int64, isRange bool) {
	header, isRange = strings.CutPrefix(header, "bytes=")
	fromText, toText, _ := strings.Cut(header, "-")
	from, badFrom := strconv.ParseUint(fromText, 10, 63)
	to, badTo := strconv.ParseUint(toText, 10, 63)
	switch {
	case isRange && fromText == "" && badTo == nil:
		length = min(int64(to), size)
		return size - length, length, true
	case isRange && badFrom == nil && toText == "":
		return int64(from), size - int64(from), true
	case isRange && badFrom == nil && badTo == nil && from <= to:
		return int64(from), min(int64(to), size-1) + 1 - int64(from), true
	}
	return 0, size, false
}

func (s *Server) delete(x exchange) error {
	err := s.remove(x.Context(), x.key)
	if err == nil {
		x.w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (s *Server) remove(ctx context.Context, key string) error {
	removed, err := s.files.remove(key)
	s.team.release(ctx, removed)
	return err
}

func (s *Server) deleteMany(x exchange) error {
	type object struct{ Key string }
	var asked struct{ Object []object }
	if err := x.decode(&asked); err != nil {
		return err
	}
	for _, each := range asked.Object {
		if !validKey(strings.TrimSuffix(each.Key, "/")) {
			return badRequest("a key cannot be a file's name")
		} else if err := s.remove(x.Context(), each.Key); err != nil {
			return err
		}
	}
	return x.reply("DeleteResult", struct{ Deleted []object }{asked.Object})
}
