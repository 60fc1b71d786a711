// Package standin serves a directory as a throttled stand-in for a parallel file
// system, for tests and benchmarks. Its client is in package store.
package standin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/store"
)

// Defaults for the stand-in: 5,000 operations a second, and full speed for up to 64 transfers.
const (
	DefaultOpCost = 200 * time.Microsecond
	DefaultKnee   = 64
)

// Config describes a stand-in for a parallel file system. A zero limit is no limit.
type Config struct {
	Dir      string
	Secret   string
	Rate     int64         // bytes a second, for reads and writes of all clients together
	OpCost   time.Duration // for each file operation
	Knee     int           // with n transfers above this, the rate falls by sqrt(Knee/n)
	Capacity int64         // bytes
}

// Server serves a directory, which keeps the layout of a directory store.
type Server struct {
	dir      store.Store
	root     string
	tls      *tls.Config
	throttle throttle
	capacity *capacity
}

// New creates the directory if it is missing.
func New(ctx context.Context, config Config) (*Server, error) {
	if config.Dir == "" || config.Rate < 0 || config.OpCost < 0 || config.Knee < 0 || config.Capacity < 0 {
		return nil, errcode.New(errcode.Invalid, "a store server needs --dir, and limits of 0 or more")
	}
	tlsConfig, err := store.SecretConfig(config.Secret)
	if err != nil {
		return nil, err
	}
	if err := vfs.MakeDir(config.Dir, 0o700); err != nil {
		return nil, errcode.New(errcode.Invalid, "%w: give --dir a directory that you can write", err)
	}
	s := &Server{tls: tlsConfig, throttle: throttle{rate: config.Rate, opCost: config.OpCost, knee: config.Knee}}
	if s.dir, err = store.Open(config.Dir); err != nil {
		return nil, err
	}
	// Once the directory has been listed, its absence is an outage.
	if _, err := s.dir.List(ctx, ""); err != nil {
		return nil, err
	}
	if s.root, err = s.dir.Location(ctx); err != nil {
		return nil, err
	}
	s.capacity, err = newCapacity(s.root, config.Capacity)
	return s, err
}

// URL is the address that Open takes for a server on listener.
func URL(listener net.Listener) string { return store.Scheme + listener.Addr().String() }

// Serve answers on listener until ctx ends, then closes it and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("PUT /v1/put", s.operation(s.put))
	mux.Handle("POST /v1/create", s.operation(s.create))
	mux.Handle("GET /v1/get", s.operation(s.get))
	mux.Handle("GET /v1/read", s.operation(s.read))
	mux.Handle("GET /v1/list", s.operation(s.list))
	mux.Handle("GET /v1/private", s.operation(s.private))
	mux.Handle("DELETE /v1/delete", s.operation(s.delete))
	mux.HandleFunc("GET /v1/location", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(s.root)
	})
	mux.HandleFunc("GET /v1/counters", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(s.throttle.snapshot())
	})
	// A client that fails its handshake is told so itself.
	server := &http.Server{Handler: mux, ReadHeaderTimeout: store.HandshakeTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(encrypting{listener, s.tls}); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// encrypting is a listener of encrypted connections.
type encrypting struct {
	net.Listener
	config *tls.Config
}

func (l encrypting) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// What a socket has buffered is charged to the budget even if its writer has given up.
	if tcp, ok := raw.(*net.TCPConn); ok {
		_ = tcp.SetReadBuffer(store.SocketBuffer) // a closed connection fails by itself
	}
	mtls.Unpace(raw)
	return mtls.Server(raw, l.config), nil
}

// operation charges for a file operation, runs it, and reports its error.
func (s *Server) operation(run func(w http.ResponseWriter, r *http.Request, key string) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := s.throttle.operate(r.Context())
		if err == nil {
			err = run(w, r, r.URL.Query().Get("key"))
		}
		if err == nil {
			return
		}
		status := http.StatusInternalServerError
		if errors.Is(err, fs.ErrNotExist) {
			status = http.StatusNotFound
		} else if errors.Is(err, fs.ErrExist) {
			status = http.StatusConflict
		}
		w.Header().Set(store.CodeHeader, strconv.Itoa(int(errcode.CodeOf(err))))
		// Closing on a client that still sends would reset the connection and lose
		// the answer. So send it whole, and read on until the client hangs up.
		control := http.NewResponseController(w)
		_ = control.EnableFullDuplex()
		w.Header().Set("Content-Length", strconv.Itoa(len(err.Error())))
		w.WriteHeader(status)
		_, _ = io.WriteString(w, err.Error())
		_ = control.Flush()
		_, _ = io.Copy(io.Discard, r.Body)
	}
}

func (s *Server) put(_ http.ResponseWriter, r *http.Request, key string) error {
	return s.receive(r, key, bundleCounter(key, &s.throttle.counters.BytesWritten), func(body io.Reader) error {
		return s.dir.Put(r.Context(), key, body)
	})
}

func (s *Server) create(_ http.ResponseWriter, r *http.Request, key string) error {
	return s.receive(r, key, nil, func(body io.Reader) error {
		data, err := io.ReadAll(body)
		if err != nil {
			return err
		}
		return s.dir.Create(r.Context(), key, data)
	})
}

func bundleCounter(key string, counter *int64) *int64 {
	if strings.HasSuffix(key, ".bundle") {
		return counter
	}
	return nil
}

func (s *Server) receive(r *http.Request, key string, count *int64, write func(io.Reader) error) error {
	body := &transfer{ctx: r.Context(), throttle: &s.throttle, from: r.Body, count: count, writing: true}
	defer body.end()
	room := &claim{capacity: s.capacity, from: body}
	defer func() { s.capacity.settle(key, room.taken) }()
	return write(room)
}

func (s *Server) private(_ http.ResponseWriter, r *http.Request, key string) error {
	return s.dir.Properties().Owners.CheckPrivate(r.Context(), key)
}

func (s *Server) get(w http.ResponseWriter, r *http.Request, key string) error {
	data, err := s.dir.Get(r.Context(), key)
	if err == nil {
		s.send(w, r, bytes.NewReader(data), int64(len(data)), nil)
	}
	return err
}

func (s *Server) read(w http.ResponseWriter, r *http.Request, key string) error {
	offset, badOffset := strconv.ParseInt(r.URL.Query().Get("offset"), 10, 64)
	length, badLength := strconv.ParseInt(r.URL.Query().Get("length"), 10, 64)
	if err := errors.Join(badOffset, badLength); err != nil {
		return errcode.New(errcode.Invalid, "read %s: %w", key, err)
	}
	file, err := s.dir.Read(r.Context(), key, offset, length)
	if err != nil {
		return err
	}
	defer file.Close()
	s.send(w, r, file, length, bundleCounter(key, &s.throttle.counters.BytesRead))
	return nil
}

func (s *Server) send(w http.ResponseWriter, r *http.Request, from io.Reader, most int64, count *int64) {
	body := &transfer{ctx: r.Context(), throttle: &s.throttle, from: from, count: count}
	defer body.end()
	// Hiding w's ReadFrom makes the copy use whole turns.
	if _, err := io.CopyBuffer(struct{ io.Writer }{w}, body, make([]byte, min(max(1, most), store.PieceBytes))); err != nil {
		// Only a broken connection tells the client that this is not the whole file.
		panic(http.ErrAbortHandler)
	}
}

func (s *Server) list(w http.ResponseWriter, r *http.Request, dir string) error {
	names, err := s.dir.List(r.Context(), dir)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(names)
}

func (s *Server) delete(_ http.ResponseWriter, r *http.Request, key string) error {
	defer s.capacity.settle(key, 0)
	return s.dir.Delete(context.WithoutCancel(r.Context()), key)
}
