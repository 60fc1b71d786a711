package bench

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/control/setup"
	"halyard.example/kedge/internal/launch/served"
)

// The variables with the keys of a served store.
const (
	keyIDEnv  = "AWS_ACCESS_KEY_ID"
	secretEnv = "AWS_SECRET_ACCESS_KEY"
)

// eachServes reports whether every machine has a server of its own, on the cores that its nodes leave.
func (c *Config) eachServes() bool { return c.manyHosts() && c.StoreHosts == 0 && c.Store == "" }

// servers are the machines that serve the store. A directory has none.
func (c *Config) servers() []string {
	if c.eachServes() {
		return c.Hosts
	}
	return c.Hosts[len(c.Hosts)-c.StoreHosts:]
}

// openStore gives the trial an empty store.
func (t *trial) openStore() {
	t.placeStore()
	if t.meet(); t.hosts.first && t.isKedge() {
		// An earlier release refuses a store that this one has made. The earliest have no such command.
		// It runs as the job's user, since it refuses another's key or directory.
		if complete(t.ctx, t.dir, append(t.asUser(), t.kedge(), "init", t.store)...) != nil {
			t.check(setup.InitAt(t.ctx, t.store))
		}
		if len(t.servers()) == 0 && t.dropsRoot() {
			t.check(filepath.WalkDir(t.store, func(path string, _ os.DirEntry, _ error) error { return os.Lchown(path, nobody, nobody) }))
		}
	}
	t.meet()
}

// placeStore makes a directory, or serves a bucket. The machines are dealt out to its servers in turn.
func (t *trial) placeStore() {
	if len(t.servers()) == 0 {
		if t.hosts.first {
			t.check(t.makeDir(t.store))
		}
		return
	}
	var servers []string
	for i, host := range t.servers() {
		servers = append(servers, hostPort(host, t.Port+1+i))
	}
	keyFile := filepath.Join(t.dir, "key.pem")
	t.check(t.writeKey(keyFile))
	endpoint := servers[t.Host%len(servers)]
	if t.eachServes() {
		endpoint = hostPort("127.0.0.1", t.Port+1+t.Host)
	}
	t.store = served.RemoteURL(endpoint, "bench", "", keyFile)
	if index := t.Host - (len(t.Hosts) - len(servers)); index >= 0 && t.isKedge() {
		listen := t.Port + 1 + index
		t.server = t.start("the store", nil, t.kedge(), "store", "serve", "--dir", "store", "--listen", hostPort("", listen),
			"--servers", strings.Join(servers, ","), "--index", fmt.Sprint(index),
			"--rate", fmt.Sprint(t.Drain*int64(t.allNodes())/int64(len(servers)), "B/s"), "--knee", "0")
		t.reach("tcp", hostPort("localhost", listen))
	}
}

// writeKey derives the cluster's key from the store's secret, which is all that the machines share.
func (t *trial) writeKey(path string) error {
	seed := sha256.Sum256([]byte("kedge bench\x00" + os.Getenv(secretEnv)))
	key := ed25519.NewKeyFromSeed(seed[:])
	cert, certErr := mtls.Certificate(key)
	der, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certErr, keyErr); err != nil {
		return err
	}
	file := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Certificate[0]}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
	if err := os.WriteFile(path, file, 0o600); err != nil || !t.dropsRoot() {
		return err
	}
	return os.Chown(path, nobody, nobody)
}
