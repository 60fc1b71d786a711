package store

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// firstSilence is how long a request's first try may go without a byte. It doubles for each try that it ends, so a slow server gets its time.
const firstSilence = 10 * time.Second

// patience is the limit on the silence of a context's requests. Zero is none.
type patience struct{}

func withPatience(ctx context.Context, limit time.Duration) context.Context {
	return context.WithValue(ctx, patience{}, limit)
}

func patienceOf(ctx context.Context) time.Duration {
	if limit, set := ctx.Value(patience{}).(time.Duration); set {
		return limit
	}
	return firstSilence
}

// watchful ends a request whose server has fallen silent, as when a gateway has lost its answer.
type watchful struct{ *http.Transport }

func (w watchful) RoundTrip(request *http.Request) (*http.Response, error) {
	limit := patienceOf(request.Context())
	if limit == 0 {
		return refusePage(w.Transport.RoundTrip(request))
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(limit, func() {
		w.CloseIdleConnections() // they may lead to the same gateway
		cancel(fmt.Errorf("nothing came for %v", limit))
	})
	defer timer.Stop()
	if request = request.WithContext(ctx); request.Body != nil && request.Body != http.NoBody {
		request.Body = sentBody{request.Body, timer, limit}
	}
	response, err := refusePage(w.Transport.RoundTrip(request))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	if response.StatusCode < http.StatusInternalServerError {
		noteMoved(ctx)
	}
	response.Body = awaitedBody{response.Body, ctx, timer, limit, cancel}
	return response, nil
}

// sentBody is read whenever the server has taken what came before.
type sentBody struct {
	io.ReadCloser
	timer *time.Timer
	limit time.Duration
}

func (b sentBody) Read(p []byte) (int, error) {
	b.timer.Reset(b.limit)
	return b.ReadCloser.Read(p)
}

// awaitedBody counts only the time for which its reader waits.
type awaitedBody struct {
	io.ReadCloser
	ctx    context.Context
	timer  *time.Timer
	limit  time.Duration
	cancel context.CancelCauseFunc
}

func (b awaitedBody) Read(p []byte) (int, error) {
	b.timer.Reset(b.limit)
	defer b.timer.Stop()
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		noteMoved(b.ctx)
	}
	return n, err
}

func (b awaitedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
