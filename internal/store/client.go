package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/mtls"
)

// idleLife keeps a connection from one lease or log entry to the next, and no longer: a server has thousands of clients.
const idleLife = time.Minute

// client is the store of one server.
type client struct {
	address   string
	transport *http.Transport
}

func newClient(address string, config *tls.Config) *client {
	return &client{address, &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return dial(ctx, address, config)
		},
		WriteBufferSize:     mtls.RecordBytes,
		DisableCompression:  true,
		MaxIdleConnsPerHost: 4,
		IdleConnTimeout:     idleLife,
	}}
}

// serverError is an error's text from the server, and the fs error that it wrapped there.
type serverError struct {
	text string
	kind error
}

func (e serverError) Error() string { return e.text }
func (e serverError) Unwrap() error { return e.kind }

// call returns the body of a successful answer.
func (c *client) call(ctx context.Context, method, verb string, query url.Values, body io.Reader) (io.ReadCloser, error) {
	target := url.URL{Scheme: "https", Host: c.address, Path: "/v1/" + verb, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, method, target.String(), body)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "store %s%s: %w", Scheme, c.address, err)
	}
	response, err := c.transport.RoundTrip(request)
	switch {
	case errors.Is(err, mtls.ErrStranger):
		return nil, errcode.New(errcode.Denied, "store %s%s has another secret: set %s to the server's --secret-file", Scheme, c.address, SecretFileEnv)
	case err != nil:
		return nil, c.unreachable(ctx, err)
	case response.StatusCode == http.StatusOK:
		return response.Body, nil
	}
	defer response.Body.Close()
	code, err := strconv.Atoi(response.Header.Get(CodeHeader))
	if err != nil {
		return nil, fmt.Errorf("store %s%s answered %s: run the same version of kedge on both sides", Scheme, c.address, response.Status)
	}
	text, _ := io.ReadAll(response.Body)
	kind := map[int]error{http.StatusNotFound: fs.ErrNotExist, http.StatusConflict: fs.ErrExist}[response.StatusCode]
	return nil, errcode.New(errcode.Code(code), "%w", serverError{string(text), kind})
}

func (c *client) unreachable(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("store %s%s: %w", Scheme, c.address, ctx.Err())
	}
	// The cause is not wrapped: a connection's io.EOF is not the end of a file.
	return errcode.New(errcode.Unreachable, "store %s%s does not answer (%s): check that `kedge store serve` runs there", Scheme, c.address, err.Error())
}

// fetch returns the whole answer to a call on key.
func (c *client) fetch(ctx context.Context, method, verb, key string, body io.Reader) ([]byte, error) {
	answer, err := c.call(ctx, method, verb, url.Values{"key": {key}}, body)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(stream{ctx, c, answer})
}

func (c *client) fetchJSON(ctx context.Context, verb, key string, into any) error {
	data, err := c.fetch(ctx, http.MethodGet, verb, key, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, into)
}

// stream keeps a broken connection from passing for a short file.
type stream struct {
	ctx    context.Context
	client *client
	io.ReadCloser
}

func (s stream) Read(p []byte) (int, error) {
	n, err := s.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = s.client.unreachable(s.ctx, err)
	}
	return n, err
}

func (c *client) Location(ctx context.Context) (location string, err error) {
	err = c.fetchJSON(ctx, "location", "", &location)
	return location, err
}

func (c *client) Put(ctx context.Context, key string, body io.Reader) error {
	lent := &loan{from: body}
	_, err := c.fetch(ctx, http.MethodPut, "put", key, lent)
	return cmp.Or(lent.recall(), err)
}

// PieceBytes is what a client or server sends at once. It leaves room in a record for HTTP's framing.
const PieceBytes = mtls.RecordBytes - 4<<10

var pieces = sync.Pool{New: func() any { return new([PieceBytes]byte) }}

// loan is a reader that can be taken back: net/http may read a body after its call returns.
type loan struct {
	mu   sync.Mutex
	from io.Reader
	err  error
}

func (r *loan) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.from == nil {
		return 0, fs.ErrClosed
	}
	n, err := r.from.Read(p)
	if err != io.EOF {
		r.err = err
	}
	return n, err
}

// WriteTo makes each piece one record. Otherwise net/http sends 32 KiB at a time.
func (r *loan) WriteTo(w io.Writer) (int64, error) {
	piece := pieces.Get().(*[PieceBytes]byte)
	defer pieces.Put(piece)
	return io.CopyBuffer(w, struct{ io.Reader }{r}, piece[:])
}

// recall ends the loan, and returns the reader's own failure, if any.
func (r *loan) recall() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.from = nil
	return r.err
}

func (c *client) Create(ctx context.Context, key string, data []byte) error {
	_, err := c.fetch(ctx, http.MethodPost, "create", key, bytes.NewReader(bytes.Clone(data)))
	return err
}

func (c *client) Get(ctx context.Context, key string) ([]byte, error) {
	return c.fetch(ctx, http.MethodGet, "get", key, nil)
}

func (c *client) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	query := url.Values{"key": {key}, "offset": {fmt.Sprint(offset)}, "length": {fmt.Sprint(length)}}
	answer, err := c.call(ctx, http.MethodGet, "read", query, nil)
	if err != nil {
		return nil, err
	}
	return stream{ctx, c, answer}, nil
}

func (c *client) List(ctx context.Context, dir string) (names []string, err error) {
	err = c.fetchJSON(ctx, "list", dir, &names)
	return names, err
}

func (c *client) Delete(ctx context.Context, key string) error {
	_, err := c.fetch(ctx, http.MethodDelete, "delete", key, nil)
	return err
}

func (c *client) Close() error {
	c.transport.CloseIdleConnections()
	return nil
}

// dial makes connections that discard unsent data when they are closed, so that
// a cancelled write stops taking the store's bandwidth.
func dial(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	raw, err := (&net.Dialer{Timeout: HandshakeTimeout / 2}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	tcp := raw.(*net.TCPConn)
	if err := errors.Join(tcp.SetLinger(0), tcp.SetWriteBuffer(SocketBuffer)); err != nil {
		tcp.Close()
		return nil, err
	}
	mtls.Unpace(tcp)
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	conn := tls.Client(tcp, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		tcp.Close()
		return nil, err
	}
	if conn.ConnectionState().NegotiatedProtocol != recordsProtocol {
		return conn, nil
	}
	encrypted := mtls.Continue(conn)
	return encrypted, encrypted.Handshake(ctx)
}

func (c *client) Properties() Properties {
	return Properties{Owners: servedOwners(func(context.Context, string) (*client, error) { return c, nil }), Exclusive: "make a hard link", Otherwise: useAnother}
}

func (s *striped) Properties() Properties {
	return Properties{Owners: servedOwners(s.holder), Exclusive: "make a hard link", Otherwise: useAnother}
}

func (c *client) Pour(ctx context.Context, key string, _ int64, fill func(Sink) error) error {
	return PourByPut(ctx, c, key, fill)
}

func (s *striped) Pour(ctx context.Context, key string, _ int64, fill func(Sink) error) error {
	return PourByPut(ctx, s, key, fill)
}

// servedOwners asks the server that holds a key. That writes for everyone.
type servedOwners func(ctx context.Context, key string) (*client, error)

func (holder servedOwners) CheckPrivate(ctx context.Context, key string) error {
	c, err := holder(ctx, key)
	if err == nil {
		_, err = c.fetch(ctx, http.MethodGet, "private", key, nil)
	}
	return err
}

func (holder servedOwners) CheckClosed(ctx context.Context, key string) error {
	return holder.CheckPrivate(ctx, key)
}

func (servedOwners) CheckWriter(context.Context, string) error { return nil }
