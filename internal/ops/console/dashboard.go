package console

import (
	"context"
	"crypto/rand"
	"net"
	"net/url"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/ops/dashboard"
	"halyard.example/kedge/internal/store"
)

const leastToken = 16

// Dashboard serves the page and the metrics until ctx ends.
func (c *Console) Dashboard(ctx context.Context, listen, tokenFile string) error {
	token := rand.Text()
	if tokenFile != "" {
		text, err := store.EnsureFile(ctx, tokenFile, []byte(token+"\n"), vfs.Shared) // Prometheus may read it as another user
		if err != nil {
			return errcode.New(errcode.Invalid, "--token-file: %w", err)
		}
		if token = strings.TrimSpace(text); len(token) < leastToken || url.QueryEscape(token) != token {
			return errcode.New(errcode.Invalid, "--token-file %s must hold %d or more letters and digits, on one line; delete it to have one made", tokenFile, leastToken)
		}
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return errcode.New(errcode.Invalid, "%w: choose another HOST:PORT with --listen", err)
	}
	defer listener.Close()
	if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		c.remark("this is plain HTTP, so whoever can watch the network can read the token; an SSH tunnel avoids that")
	}
	base := "http://" + listener.Addr().String()
	// The token is in the fragment, which a browser sends to nobody.
	page := base + "/#" + token
	if err := c.print(map[string]string{"url": page, "metrics_url": base + "/metrics", "token": token}, page+"\n"); err != nil {
		return err
	}
	return dashboard.Serve(ctx, listener, token, c.lookAtJob)
}
