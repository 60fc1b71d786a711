package store

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/mtls"
	"halyard.example/kedge/internal/base/vfs"
)

// The environment variables that give a served store's secret. The first wins.
const (
	SecretEnv     = "KEDGE_STORE_SECRET"
	SecretFileEnv = "KEDGE_STORE_SECRET_FILE"
)

// Anyone who connects sees the public key, and can test guesses against it.
const minSecretLength = 16

// EnsureSecret returns a server's secret: from file if that is set, and else
// from the environment. It creates a missing file, with mode 0600.
func EnsureSecret(ctx context.Context, file string, privacy vfs.Privacy) (string, error) {
	if file == "" && os.Getenv(SecretEnv) != "" {
		return os.Getenv(SecretEnv), nil
	}
	if file = cmp.Or(file, os.Getenv(SecretFileEnv)); file == "" {
		return "", errcode.New(errcode.Invalid, "the server needs a secret: give --secret-file, which is created if absent, or set %s or %s", SecretFileEnv, SecretEnv)
	}
	if _, err := os.Stat(file); errors.Is(err, fs.ErrNotExist) {
		dir, err := Open(filepath.Dir(file))
		if err == nil {
			err = dir.Create(ctx, filepath.Base(file), []byte(rand.Text()+"\n"))
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
	return readSecret(file, privacy)
}

func findSecret(file string) (string, error) {
	if secret := os.Getenv(SecretEnv); file == "" && secret != "" {
		return secret, nil
	}
	if file = cmp.Or(file, os.Getenv(SecretFileEnv)); file != "" {
		return readSecret(file, vfs.Private)
	}
	return "", errcode.New(errcode.Invalid, "a kedge:// store needs its secret: set %s to the server's --secret-file, or %s to the text in it", SecretFileEnv, SecretEnv)
}

func readSecret(file string, privacy vfs.Privacy) (string, error) {
	var text []byte
	real, err := filepath.EvalSymlinks(file)
	if err == nil {
		err = cmp.Or(vfs.CheckOwn(real, privacy), vfs.CheckOwn(file, vfs.Shared))
	}
	if err == nil {
		text, err = os.ReadFile(real)
	}
	if errcode.CodeOf(err) == errcode.Denied {
		return "", err
	} else if err != nil {
		// The cause is not wrapped: fs.ErrNotExist would read as a missing key.
		return "", errcode.New(errcode.Invalid, "read the store's secret: %s", err.Error())
	}
	return string(text), nil
}

// SecretConfig derives the one key that a server and its clients hold.
func SecretConfig(secret string) (*tls.Config, error) {
	secret = strings.TrimSpace(secret)
	if len(secret) < minSecretLength {
		return nil, errcode.New(errcode.Invalid, "the store's secret is too short: use %d characters or more", minSecretLength)
	}
	seed := sha256.Sum256([]byte("kedge store v1\x00" + secret))
	cert, err := mtls.Certificate(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		return nil, err
	}
	config := mtls.Config(cert)
	config.NextProtos = []string{recordsProtocol}
	return config, nil
}
