package s3server

import (
	"cmp"
	"encoding/hex"
	"io/fs"
	"net/url"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/launch/served"
)

const (
	pageKeys   = 1000
	timeFormat = "2006-01-02T15:04:05.000Z"
)

type listing struct {
	Name, Prefix          string
	EncodingType          string `xml:",omitempty"`
	KeyCount, MaxKeys     int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
	CommonPrefixes        []listedFolder
}

type listedObject struct {
	Key, LastModified, ETag string
	Size                    int64
}

type listedFolder struct{ Prefix string }

// encoder writes keys as the request wants those of a list.
func (x exchange) encoder() func(string) string {
	if x.query("encoding-type") == "url" {
		return url.QueryEscape
	}
	return func(key string) string { return key }
}

func (s *Server) list(x exchange) error {
	prefix, delimiter, encode := x.query("prefix"), x.query("delimiter"), x.encoder()
	most, badMost := strconv.Atoi(cmp.Or(x.query("max-keys"), strconv.Itoa(pageKeys)))
	token, badToken := hex.DecodeString(x.query("continuation-token"))
	if badMost != nil || most < 1 || badToken != nil || delimiter != "" && delimiter != "/" {
		return badRequest("max-keys, continuation-token or delimiter is not valid")
	}
	keys, err := s.files.keys(prefix, delimiter == "")
	if err != nil {
		return err
	}
	after := cmp.Or(string(token), x.query("start-after"))
	keys = slices.DeleteFunc(keys, func(key string) bool { return key <= after })
	slices.Sort(keys)
	page := listing{Name: served.Bucket, Prefix: encode(prefix), EncodingType: x.query("encoding-type"), MaxKeys: min(most, pageKeys)}
	for i, key := range keys {
		if page.IsTruncated = page.KeyCount == page.MaxKeys; page.IsTruncated {
			page.NextContinuationToken = hex.EncodeToString([]byte(keys[i-1]))
			break
		}
		if strings.HasSuffix(key, "/") {
			page.CommonPrefixes = append(page.CommonPrefixes, listedFolder{encode(key)})
		} else if info, err := os.Lstat(s.files.path(key)); isMissing(err) {
			continue
		} else if err != nil {
			return err
		} else {
			object := pointer{Size: info.Size(), ETag: etag(info)}
			if info.Mode().Type() == fs.ModeSymlink {
				object = cmp.Or(readPointer(s.files.path(key)), object)
			}
			page.Contents = append(page.Contents, listedObject{encode(key), info.ModTime().UTC().Format(timeFormat), object.ETag, object.Size})
		}
		page.KeyCount++
	}
	return x.reply("ListBucketResult", page)
}

// keys returns those that start with prefix: at any depth, or else with folders in place of their contents.
func (f *files) keys(prefix string, deep bool) (keys []string, err error) {
	dir, _ := path.Split(prefix)
	if dir != "" && !validKey(strings.TrimSuffix(dir, "/")) {
		return nil, nil
	}
	entries, err := os.ReadDir(f.path(dir))
	if err != nil {
		return nil, f.unlessMissing(err)
	}
	for _, entry := range entries {
		key := dir + entry.Name()
		if entry.IsDir() {
			key += "/"
		} else if !validKey(key) {
			continue
		}
		found := []string{key}
		if !strings.HasPrefix(key, prefix) {
			continue
		} else if deep && entry.IsDir() {
			if found, err = f.keys(key, true); err != nil {
				return nil, err
			}
		}
		keys = append(keys, found...)
	}
	return keys, nil
}
