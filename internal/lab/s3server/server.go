// Package s3server is the throttled store of tests and benchmarks. It serves a directory as one S3 bucket, in which each
// object is the file of that name, and each directory a folder. So the same files also open as a directory store.
package s3server

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/launch/served"
)

// Defaults for the stand-in: 5,000 operations a second, and full speed for up to 64 transfers.
const (
	DefaultOpCost = 200 * time.Microsecond
	DefaultKnee   = 64
)

const (
	// socketBuffer is small, since what a socket holds is charged to the budget even if its writer has given up.
	socketBuffer = 128 << 10
	// headerTimeout is long, since all of a job's agents connect at once.
	headerTimeout = time.Minute
)

// Config describes one server. A zero limit is no limit, but one with no Rate shares the Rate and the Knee of the first of its Servers.
type Config struct {
	Dir      string
	Keys     Keys
	Rate     int64         // bytes a second, for reads and writes of all clients together
	OpCost   time.Duration // for each operation, one at a time
	Latency  time.Duration // for each operation, side by side
	Knee     int           // with n transfers above this, the rate falls by sqrt(Knee/n)
	Capacity int64         // bytes

	Servers []string // HOST:PORT of each, if several serve the bucket
	Index   int      // this one's place among them
}

// Server answers the S3 requests that Kedge makes. It checks their signatures and a CRC32C, but spends no time on MD5.
type Server struct {
	keys     Keys
	files    *files
	team     *team
	uploads  uploads
	throttle throttle
}

// New creates the directory if it is missing.
func New(ctx context.Context, config Config) (*Server, error) {
	if config.Dir == "" || config.Rate < 0 || config.OpCost < 0 || config.Latency < 0 || config.Knee < 0 || config.Capacity < 0 {
		return nil, errcode.New(errcode.Invalid, "a store server needs --dir, and limits of 0 or more")
	}
	if err := config.Keys.check(); err != nil {
		return nil, err
	}
	team, err := newTeam(config)
	if err != nil {
		return nil, err
	}
	if team.files, err = openFiles(config.Dir, config.Capacity); err != nil {
		return nil, err
	}
	if err := showCertificate(ctx, config.Dir); err != nil {
		return nil, err
	}
	s := &Server{keys: config.Keys, files: team.files, team: team, uploads: uploads{byID: map[string]*upload{}},
		throttle: throttle{rate: config.Rate, opCost: config.OpCost, latency: config.Latency, knee: config.Knee, draws: map[int]draw{}}}
	if config.Index != first && config.Rate == 0 {
		s.throttle.pool = team.draw
	}
	return s, nil
}

// Dir returns the served directory, with its links followed.
func (s *Server) Dir() string { return s.files.root }

// Serve answers on listener until ctx ends, then closes it and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{Handler: s, ReadHeaderTimeout: headerTimeout, ErrorLog: log.New(io.Discard, "", 0),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			if tcp, ok := conn.(*net.TCPConn); ok && s.throttle.rate > 0 {
				_ = tcp.SetReadBuffer(socketBuffer) // a closed connection fails by itself
			}
			mtls.Unpace(conn)
			return ctx
		}}
	defer s.team.transport.CloseIdleConnections()
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// exchange is one request for a key, which is empty for the bucket itself.
type exchange struct {
	w http.ResponseWriter
	*http.Request
	key string
}

func (x exchange) query(name string) string { return x.URL.Query().Get(name) }

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	x := exchange{w, r, key}
	if err := s.answer(x, bucket); err != nil {
		x.refuse(err)
	}
}

func (s *Server) answer(x exchange, bucket string) error {
	if bucket == countersPath {
		return s.counters(x)
	}
	if err := s.keys.verify(x.Request); err != nil {
		return err
	}
	switch {
	case bucket == teamPath:
		return s.team.answer(x, &s.uploads, &s.throttle)
	case bucket != served.Bucket:
		return errNoBucket
	case x.key != "" && !validKey(strings.TrimSuffix(x.key, "/")):
		return badRequest("that key cannot be a file's name")
	}
	name, run := s.route(x)
	if run == nil {
		return refusal{http.StatusNotImplemented, "NotImplemented", "the test store does not have this operation"}
	}
	if err := s.throttle.operate(x.Context(), name); err != nil {
		return err
	}
	return run(x)
}

// route names the operation as S3 does. It gives no name to one that another server has counted.
func (s *Server) route(x exchange) (name string, run func(exchange) error) {
	query, isFile := x.URL.Query(), x.key != "" && !strings.HasSuffix(x.key, "/")
	server := first
	switch method := x.Method; {
	case x.Header.Get("X-Amz-Copy-Source") != "" || strings.HasPrefix(x.Header.Get(payloadHeader), "STREAMING"):
	case x.key == "" && method == http.MethodHead:
		name, run = "HeadBucket", func(exchange) error { return s.files.check() }
	case x.key == "" && method == http.MethodGet && query.Has("uploads"):
		name, run, server = "ListMultipartUploads", s.listUploads, s.team.index
	case x.key == "" && method == http.MethodGet && query.Get("list-type") == "2":
		name, run = "ListObjectsV2", s.list
	case x.key == "" && method == http.MethodPost && query.Has("delete"):
		name, run = "DeleteObjects", s.deleteMany
	case isFile && method == http.MethodPost && query.Has("uploads"):
		name, run, server = "CreateMultipartUpload", s.beginUpload, s.team.index
	case isFile && method == http.MethodPut && query.Has("uploadId"):
		name, run, server = "UploadPart", s.putPart, s.team.maker(query.Get("uploadId"))
	case isFile && method == http.MethodPost && query.Has("uploadId"):
		name, run, server = "CompleteMultipartUpload", s.completeUpload, s.team.maker(query.Get("uploadId"))
	case isFile && method == http.MethodDelete && query.Has("uploadId"):
		name, run, server = "AbortMultipartUpload", s.abortUpload, s.team.maker(query.Get("uploadId"))
	case query.Has("uploadId"):
	case isFile && method == http.MethodPut:
		if name, run = "PutObject", s.put; x.ContentLength > turnBytes {
			server = s.team.index
		}
	case isFile && method == http.MethodGet:
		name, run, server = "GetObject", s.get, s.team.index
	case isFile && method == http.MethodHead:
		name, run, server = "HeadObject", s.get, s.team.index
	case x.key != "" && method == http.MethodDelete:
		name, run = "DeleteObject", s.delete
	}
	if x.Header.Get(passedHeader) != "" {
		return "", run
	} else if run != nil && server != s.team.index {
		run = func(x exchange) error { return s.team.pass(x, server) }
	}
	return name, run
}
