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
	"halyard.example/kedge/internal/store/setup"
	"halyard.example/kedge/internal/store/standin"
)

// The variables with the keys of a served store.
const (
	keyIDEnv  = "AWS_ACCESS_KEY_ID"
	secretEnv = "AWS_SECRET_ACCESS_KEY"
)

// openStore gives the trial an empty store.
func (t *trial) openStore() {
	t.placeStore()
	if t.meet(); t.hosts.first && t.isKedge() {
		t.check(setup.InitAt(t.ctx, t.store))
		if t.StoreHosts == 0 && t.dropsRoot() {
			t.check(filepath.WalkDir(t.store, func(path string, _ os.DirEntry, _ error) error { return os.Lchown(path, nobody, nobody) }))
		}
	}
	t.meet()
}

// placeStore makes a directory, or serves a bucket from the last machines. The others are dealt out to those in turn.
func (t *trial) placeStore() {
	if t.StoreHosts == 0 {
		if t.hosts.first {
			t.check(t.makeDir(t.store))
		}
		return
	}
	var servers []string
	for i, host := range t.Hosts[t.jobHosts():] {
		servers = append(servers, hostPort(host, t.Port+1+i))
	}
	keyFile := filepath.Join(t.dir, "key.pem")
	t.check(t.writeKey(keyFile))
	t.store = standin.RemoteURL(servers[t.Host%len(servers)], "bench", "", keyFile)
	if len(t.nodes) == 0 && t.isKedge() {
		index := t.Host - t.jobHosts()
		listen := t.Port + 1 + index
		t.server = t.start("the store", nil, t.kedge(), "store", "serve", "--dir", "store", "--listen", hostPort("", listen),
			"--servers", strings.Join(servers, ","), "--index", fmt.Sprint(index),
			"--rate", fmt.Sprint(t.Drain*int64(t.allNodes())/int64(t.StoreHosts), "B/s"), "--knee", "0")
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
