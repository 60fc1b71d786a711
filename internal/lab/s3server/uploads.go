package s3server

import (
	"cmp"
	"crypto/rand"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"halyard.example/kedge/internal/launch/served"
)

// S3's limits.
const (
	mostParts = 10_000
	leastPart = 5 << 20
	mostPart  = 5 << 30
)

// uploads are the multipart uploads that began on this server. They end with it.
type uploads struct {
	mu   sync.Mutex
	byID map[string]*upload
}

// upload keeps all its parts in one draft, each where it will most likely belong. So its end seldom copies a byte.
type upload struct {
	listed listedUpload
	meta   http.Header
	draft  *os.File

	mu      sync.Mutex
	places  []*part       // in order of arrival
	parts   map[int]*part // the whole ones
	claimed int64
	ended   bool
}

type listedUpload struct {
	Key       string
	ID        string `xml:"UploadId"`
	Initiated string
}

type part struct {
	number       int
	offset, size int64
	etag         string
}

func (s *Server) beginUpload(x exchange) error {
	draft, err := s.files.create(s.team.draftKey(x.key))
	if err != nil {
		return err
	}
	u := &upload{listed: listedUpload{x.key, s.team.newID(), time.Now().UTC().Format(timeFormat)}, meta: x.naming().Meta, draft: draft, parts: map[int]*part{}}
	s.uploads.mu.Lock()
	s.uploads.byID[u.listed.ID] = u
	s.uploads.mu.Unlock()
	return x.reply("InitiateMultipartUploadResult", struct {
		Bucket string
		listedUpload
	}{served.Bucket, u.listed})
}

// find returns the request's upload. If it is taken, nobody finds it again.
func (all *uploads) find(x exchange, take bool) (*upload, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	u := all.byID[x.query("uploadId")]
	if u == nil || u.listed.Key != x.key {
		return nil, errNoUpload
	} else if take {
		delete(all.byID, u.listed.ID)
	}
	return u, nil
}

func (s *Server) putPart(x exchange) error {
	number, err := strconv.Atoi(x.query("partNumber"))
	if err != nil || number < 1 || number > mostParts || x.ContentLength > mostPart {
		return badRequest("the part's number or size is out of range")
	}
	u, err := s.uploads.find(x, false)
	if err != nil {
		return err
	}
	p := u.place(number, x.ContentLength)
	if p == nil {
		return errNoUpload
	}
	claimed, err := s.receive(x, u.draft.Name(), p.offset)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended || isMissing(err) {
		err = errNoUpload
	}
	if err != nil {
		s.files.room.free(claimed)
		u.places = slices.DeleteFunc(u.places, func(other *part) bool { return other == p })
		return err
	}
	u.parts[number] = p
	u.claimed += claimed
	x.w.Header().Set("ETag", p.etag)
	return nil
}

// place takes the parts that have yet to come for as large as the nearest before them. No two places overlap, and an upload that has ended gives none.
func (u *upload) place(number int, size int64) *part {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended {
		return nil
	}
	before, end := part{offset: -size, size: size}, int64(0)
	for _, other := range u.places {
		if end = max(end, other.offset+other.size); other.number < number && other.number > before.number {
			before = *other
		}
	}
	p := &part{number, before.offset + before.size*int64(number-before.number), size, `"` + rand.Text() + `"`}
	if slices.ContainsFunc(u.places, func(other *part) bool { return p.offset < other.offset+other.size && other.offset < p.offset+size }) {
		p.offset = end
	}
	u.places = append(u.places, p)
	return p
}

// end stops more parts from counting, and returns the room that the upload has claimed.
func (u *upload) end() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ended = true
	return u.claimed
}

// chosen returns the parts that the request lists, and whether the draft holds just those, in order.
func (u *upload) chosen(x exchange) (parts []*part, inPlace bool, err error) {
	var asked struct {
		Part []struct {
			PartNumber int
			ETag       string
		}
	}
	if err := x.decode(&asked); err != nil {
		return nil, false, err
	} else if len(asked.Part) == 0 {
		return nil, false, badRequest("an upload needs a part")
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	offset, inPlace := int64(0), len(asked.Part) == len(u.places)
	for i, each := range asked.Part {
		p := u.parts[each.PartNumber]
		switch {
		case p == nil || strings.Trim(p.etag, `"`) != strings.Trim(each.ETag, `"`):
			return nil, false, refusal{http.StatusBadRequest, "InvalidPart", "a part is missing, or has another ETag"}
		case i > 0 && p.number <= parts[i-1].number:
			return nil, false, refusal{http.StatusBadRequest, "InvalidPartOrder", "the parts are not in order"}
		case i > 0 && parts[i-1].size < leastPart:
			return nil, false, refusal{http.StatusBadRequest, "EntityTooSmall", "only the last part may have under 5 MiB"}
		}
		parts, inPlace, offset = append(parts, p), inPlace && p.offset == offset, offset+p.size
	}
	u.ended = true
	return parts, inPlace, nil
}

func (s *Server) completeUpload(x exchange) error {
	u, err := s.uploads.find(x, false)
	if err != nil {
		return err
	}
	parts, inPlace, err := u.chosen(x)
	if err != nil {
		return err
	} else if _, err := s.uploads.find(x, true); err != nil {
		return err
	}
	defer discard(u.draft)
	draft, last := u.draft, parts[len(parts)-1]
	if inPlace {
		err = draft.Truncate(last.offset + last.size)
	} else if draft, err = s.files.create(s.team.draftKey(x.key)); err == nil {
		defer discard(draft)
		err = u.copyTo(draft, parts)
	}
	if err != nil {
		s.files.room.free(u.end())
		return err
	}
	tag, err := s.finish(x.Context(), draft, u.end(), naming{x.key, x.naming().Exclusive, u.meta})
	if err != nil {
		return err
	}
	return x.reply("CompleteMultipartUploadResult", struct{ Bucket, Key, ETag string }{served.Bucket, x.key, tag})
}

func (u *upload) copyTo(file *os.File, parts []*part) error {
	for _, p := range parts {
		if _, err := u.draft.Seek(p.offset, io.SeekStart); err != nil {
			return err
		} else if _, err := io.CopyN(file, u.draft, p.size); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) abortUpload(x exchange) error {
	u, err := s.uploads.find(x, true)
	if err != nil {
		return err
	}
	discard(u.draft)
	s.files.room.free(u.end())
	x.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (all *uploads) list(prefix string) (found []listedUpload) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, u := range all.byID {
		if strings.HasPrefix(u.listed.Key, prefix) {
			found = append(found, u.listed)
		}
	}
	return found
}

// listUploads gives all in one page.
func (s *Server) listUploads(x exchange) error {
	found, err := s.team.othersUploads(x.Context(), x.query("prefix"))
	if err != nil {
		return err
	}
	found = append(found, s.uploads.list(x.query("prefix"))...)
	slices.SortFunc(found, func(a, b listedUpload) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Initiated, b.Initiated))
	})
	encode := x.encoder()
	for i := range found {
		found[i].Key = encode(found[i].Key)
	}
	return x.reply("ListMultipartUploadsResult", struct {
		Bucket       string
		EncodingType string `xml:",omitempty"`
		IsTruncated  bool
		Upload       []listedUpload
	}{served.Bucket, x.query("encoding-type"), false, found})
}
