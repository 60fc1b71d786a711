package store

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
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/fault"
	"halyard.example/kedge/internal/base/vfs"
)

// Defaults for the stand-in: 5,000 operations a second, and full speed for up to 64 transfers.
const (
	DefaultOpCost = 200 * time.Microsecond
	DefaultKnee   = 64
)

// codeHeader carries a failure's fault.Code.
const codeHeader = "Kedge-Fault"

// ServerConfig describes a stand-in for a parallel file system. A zero limit is no limit.
type ServerConfig struct {
	Dir      string
	Secret   string
	Rate     int64         // bytes a second, for reads and writes of all clients together
	OpCost   time.Duration // for each file operation
	Knee     int           // with n transfers above this, the rate falls by sqrt(Knee/n)
	Capacity int64         // bytes
}

// Server serves a directory, which keeps the layout of a directory store.
type Server struct {
	dir      *directory
	tls      *tls.Config
	throttle throttle
	capacity capacity
}

// NewServer creates the directory if it is missing.
func NewServer(config ServerConfig) (*Server, error) {
	if config.Dir == "" || config.Rate < 0 || config.OpCost < 0 || config.Knee < 0 || config.Capacity < 0 {
		return nil, fault.New(fault.Invalid, "a store server needs --dir, and limits of 0 or more")
	}
	tlsConfig, err := secretConfig(config.Secret)
	if err != nil {
		return nil, err
	}
	root, err := filepath.Abs(config.Dir)
	if err == nil {
		root, err = resolve(root)
	}
	s := &Server{
		dir:      newDirectory(root),
		tls:      tlsConfig,
		throttle: throttle{rate: config.Rate, opCost: config.OpCost, knee: config.Knee},
		capacity: capacity{limit: config.Capacity},
	}
	if err == nil {
		err = vfs.MakeDir(root, 0o700)
	}
	if err == nil {
		_, err = os.ReadDir(root)
	}
	if err == nil && config.Capacity > 0 {
		err = s.capacity.measure(root)
	}
	if err != nil {
		return nil, explain(err)
	}
	s.dir.seen.Store(true)
	return s, nil
}

// URL is the address that Open takes for a server on listener.
func URL(listener net.Listener) string { return scheme + listener.Addr().String() }

// Serve answers on listener until ctx ends, then closes it and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("PUT /v1/put", s.operation(s.put))
	mux.Handle("POST /v1/create", s.operation(s.create))
	mux.Handle("GET /v1/get", s.operation(s.get))
	mux.Handle("GET /v1/read", s.operation(s.read))
	mux.Handle("GET /v1/list", s.operation(s.list))
	mux.Handle("DELETE /v1/delete", s.operation(s.delete))
	mux.HandleFunc("GET /v1/location", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(s.dir.root)
	})
	mux.HandleFunc("GET /v1/counters", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(s.throttle.snapshot())
	})
	// A client that fails its handshake is told so itself.
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
	// What a socket has buffered is charged to the budget even if its writer has given up.
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if tcp, ok := conn.(*tls.Conn).NetConn().(*net.TCPConn); ok {
			_ = tcp.SetReadBuffer(socketBuffer) // a closed connection fails by itself
		}
		return ctx
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(tls.NewListener(listener, s.tls)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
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
		w.Header().Set(codeHeader, strconv.Itoa(int(fault.CodeOf(err))))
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
	return s.receive(r, key, bundleCounter(key, &s.throttle.counters.BytesWritten), func(from, to string) error {
		return s.capacity.replace(to, func() error { return os.Rename(from, to) })
	})
}

func (s *Server) create(_ http.ResponseWriter, r *http.Request, key string) error {
	return s.receive(r, key, nil, link)
}

func bundleCounter(key string, counter *int64) *int64 {
	if strings.HasSuffix(key, ".bundle") {
		return counter
	}
	return nil
}

func (s *Server) receive(r *http.Request, key string, count *int64, publish func(from, to string) error) error {
	body := &transfer{ctx: r.Context(), throttle: &s.throttle, from: r.Body, count: count}
	defer body.end()
	room := &claim{capacity: &s.capacity, from: body}
	err := s.dir.write(r.Context(), key, room, func(from, to string) error {
		err := publish(from, to)
		if err == nil {
			s.capacity.used.Add(room.taken)
		}
		return err
	})
	s.capacity.used.Add(-room.taken)
	return err
}

func (s *Server) get(w http.ResponseWriter, r *http.Request, key string) error {
	data, err := s.dir.Get(r.Context(), key)
	if err == nil {
		s.send(w, r, bytes.NewReader(data), nil)
	}
	return err
}

func (s *Server) read(w http.ResponseWriter, r *http.Request, key string) error {
	offset, badOffset := strconv.ParseInt(r.URL.Query().Get("offset"), 10, 64)
	length, badLength := strconv.ParseInt(r.URL.Query().Get("length"), 10, 64)
	if err := errors.Join(badOffset, badLength); err != nil {
		return fault.New(fault.Invalid, "read %s: %w", key, err)
	}
	file, err := s.dir.Read(r.Context(), key, offset, length)
	if err != nil {
		return err
	}
	defer file.Close()
	s.send(w, r, file, bundleCounter(key, &s.throttle.counters.BytesRead))
	return nil
}

func (s *Server) send(w http.ResponseWriter, r *http.Request, from io.Reader, count *int64) {
	body := &transfer{ctx: r.Context(), throttle: &s.throttle, from: from, count: count}
	defer body.end()
	// Hiding w's ReadFrom makes the copy use whole turns.
	if _, err := io.CopyBuffer(struct{ io.Writer }{w}, body, make([]byte, turnBytes)); err != nil {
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
	return s.capacity.replace(s.dir.path(key), func() error { return s.dir.Delete(context.WithoutCancel(r.Context()), key) })
}
