package s3server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"halyard.example/kedge/internal/base/errcode"
)

const (
	// first is the server that has every name, and the small objects.
	first = 0
	// teamPath stands in a bucket's place when one server calls another. No bucket can have that name.
	teamPath = "_team"
	// passedHeader marks a client's request that another server has passed on.
	passedHeader = "Kedge-Passed-On"
)

// team is the servers of one bucket, of which there is mostly one. A client may use any of them for everything. A large
// object stays on the server that it was sent to, so that its bytes cross one link, and the first has a pointer to it.
type team struct {
	servers   []string
	index     int
	keys      Keys
	files     *files
	transport *http.Transport
}

func newTeam(config Config) (*team, error) {
	for i, address := range config.Servers {
		if _, _, err := net.SplitHostPort(address); err != nil || slices.Index(config.Servers, address) < i {
			return nil, errcode.New(errcode.Invalid, "--servers has %q: give each server once, as HOST:PORT", address)
		}
	}
	if config.Index < 0 || config.Index >= max(1, len(config.Servers)) {
		return nil, errcode.New(errcode.Invalid, "--index must be this server's place in --servers, from 0")
	}
	return &team{servers: config.Servers, index: config.Index, keys: config.Keys, transport: &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}}, nil
}

// pointer says which server has an object, and under which key. It is kept as the text of a symbolic link.
type pointer struct {
	Server int
	Key    string
	Size   int64
	ETag   string
}

// readPointer returns the zero pointer for any other file.
func readPointer(path string) (p pointer) {
	if text, err := os.Readlink(path); err != nil || json.Unmarshal([]byte(text), &p) != nil {
		return pointer{}
	}
	return p
}

// newID returns a name from which maker tells this server.
func (t *team) newID() string { return fmt.Sprint(t.index, "-", rand.Text()) }

func (t *team) maker(id string) int {
	text, _, _ := strings.Cut(id, "-")
	if server, err := strconv.Atoi(text); err == nil && server < len(t.servers) {
		return server
	}
	return t.index
}

// draftKey is the key beside which this server writes an object. Only the first has folders.
func (t *team) draftKey(key string) string {
	if t.index == first {
		return key
	}
	return "draft"
}

// message is the body of a call between servers.
type message struct {
	naming
	At   pointer
	Draw draw
}

// publish names a synced draft, and returns the path that it has here if that works.
func (t *team) publish(ctx context.Context, draft string, info fs.FileInfo, as naming) (string, error) {
	if t.index == first {
		replaced, err := t.files.publish(ctx, draft, as)
		t.release(ctx, replaced)
		return t.files.path(as.Key), err
	}
	at := pointer{t.index, t.newID(), info.Size(), etag(info)}
	_, err := t.files.publish(ctx, draft, naming{Key: at.Key, Meta: as.Meta})
	if err == nil {
		// After any other failure the pointer may be there.
		if err = t.call(context.WithoutCancel(ctx), first, "point", message{naming: as, At: at}, &at); errors.Is(err, errUnmet) {
			_, _ = t.files.remove(at.Key)
		}
	}
	return t.files.path(at.Key), err
}

func (t *team) point(ctx context.Context, m message) error {
	text, err := json.Marshal(m.At)
	if err != nil {
		return err
	}
	draft, err := t.files.draft(m.Key, func(path string) error { return os.Symlink(string(text), path) })
	if err != nil {
		return err
	}
	defer os.Remove(draft)
	_, err = t.publish(ctx, draft, nil, m.naming)
	return err
}

// locate returns where an object is, if it is anywhere.
func (t *team) locate(ctx context.Context, key string) (at pointer, err error) {
	if t.index == first {
		return cmp.Or(readPointer(t.files.path(key)), pointer{Server: first, Key: key}), nil
	}
	err = t.call(ctx, first, "locate", message{naming: naming{Key: key}}, &at)
	return at, err
}

// release deletes what a pointer led to. A server that is away keeps those bytes, which nobody can ask for.
func (t *team) release(ctx context.Context, old pointer) {
	if old.Server != first {
		_ = t.call(context.WithoutCancel(ctx), old.Server, "release", message{naming: naming{Key: old.Key}}, &old)
	}
}

func (t *team) othersUploads(ctx context.Context, prefix string) ([]listedUpload, error) {
	found := make([][]listedUpload, len(t.servers))
	err := t.eachOther(func(server int) error {
		return t.call(ctx, server, "uploads", message{naming: naming{Key: prefix}}, &found[server])
	})
	return slices.Concat(found...), err
}

func (t *team) eachOther(do func(server int) error) error {
	var group errgroup.Group
	for server := range t.servers {
		if server != t.index {
			group.Go(func() error { return do(server) })
		}
	}
	return group.Wait()
}

// answer serves another server's call.
func (t *team) answer(x exchange, own *uploads, budget *throttle) (err error) {
	var m message
	if err := json.NewDecoder(x.Body).Decode(&m); err != nil {
		return badRequest(err.Error())
	}
	var result any
	switch {
	case x.key == "uploads":
		result = own.list(m.Key)
	case x.key == "draw" && t.index == first:
		result = budget.grant(m.Draw)
	case x.key == "locate" && validKey(m.Key) && t.index == first:
		result, err = t.locate(x.Context(), m.Key)
	case x.key == "point" && validKey(m.Key) && t.index == first:
		err = t.point(x.Context(), m)
	case x.key == "release" && validKey(m.Key) && t.index != first:
		_, err = t.files.remove(m.Key)
	default:
		err = errOtherTeam
	}
	if err != nil {
		return err
	}
	return json.NewEncoder(x.w).Encode(result)
}

var errOtherTeam = errors.New("give every server the --servers and the --index that it had when the store was made")

func (t *team) call(ctx context.Context, server int, verb string, m message, result any) error {
	body, err := json.Marshal(m)
	if err != nil {
		return err
	} else if server < 0 || server >= len(t.servers) {
		return errOtherTeam
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+t.servers[server]+"/"+teamPath+"/"+verb, bytes.NewReader(body))
	if err != nil {
		return err
	}
	t.keys.sign(request)
	return fetchJSON(t.transport, request, result)
}

func fetchJSON(transport *http.Transport, request *http.Request, result any) error {
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why := refusal{status: response.StatusCode}
		if err := xml.NewDecoder(response.Body).Decode(&why); err != nil {
			return fmt.Errorf("%s answered %s", request.Host, response.Status)
		}
		return why
	}
	return json.NewDecoder(response.Body).Decode(result)
}

// pass hands a request to another server. It keeps its Host, so that its signature holds.
func (t *team) pass(x exchange, server int) (err error) {
	if server < 0 || server >= len(t.servers) {
		return errOtherTeam
	} else if x.Header.Get(passedHeader) != "" {
		return errMoved
	}
	proxy := httputil.ReverseProxy{
		Transport: t.transport,
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", t.servers[server]
			r.Out.Header.Set(passedHeader, "1")
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, failure error) { err = failure },
	}
	proxy.ServeHTTP(x.w, x.Request)
	return err
}
