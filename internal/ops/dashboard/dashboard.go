// Package dashboard serves a job's status as a page and as Prometheus metrics.
// It can change nothing.
package dashboard

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"halyard.example/kedge/internal/format/pb"
)

// LookTimeout lets a scrape report a missing leader within Prometheus's default of 10 s.
const LookTimeout = 5 * time.Second

// These keep a silent client from holding a connection for ever.
const headerTimeout, idleTimeout = 10 * time.Second, time.Minute

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'"

//go:embed page
var assets embed.FS

// Look returns the leader's status, with its events.
type Look func(context.Context) (*pb.Status, error)

// Serve answers on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, token string, look Look) error {
	server := &http.Server{Handler: handler(token, look), ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// handler gives the page, which holds nothing of the job, to anyone. The token is
// never a cookie: a browser would send that to other users' ports on the same host.
func handler(token string, look Look) http.Handler {
	private := func(serve func(http.ResponseWriter, *http.Request, *pb.Status, error)) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
				w.Header().Set("WWW-Authenticate", "Bearer")
				http.Error(w, "The token is missing or wrong. Use the whole address that `kedge dashboard` printed, or send its token as a Bearer token.", http.StatusUnauthorized)
				return
			}
			s, err := look(r.Context())
			serve(w, r, s, err)
		}
	}
	page, _ := fs.Sub(assets, "page") // the name is valid
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.Handle("GET /view.json", private(func(w http.ResponseWriter, _ *http.Request, s *pb.Status, err error) {
		w.Header().Set("Content-Type", "application/json")
		var view any
		if err == nil {
			view = viewOf(s)
		} else {
			view = outageViewOf(err)
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(view) // fails only if the browser has gone
	}))
	mux.Handle("GET /metrics", private(func(w http.ResponseWriter, r *http.Request, s *pb.Status, err error) {
		registry := prometheus.NewRegistry()
		registry.MustRegister(metrics{s, err})
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	}))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}
