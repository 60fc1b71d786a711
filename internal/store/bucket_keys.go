package store

import (
	"cmp"
	"context"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/singleflight"
	"gopkg.in/ini.v1"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

const (
	accessKeyEnv = "AWS_ACCESS_KEY_ID"
	secretKeyEnv = "AWS_SECRET_ACCESS_KEY"
	tokenEnv     = "AWS_SESSION_TOKEN"
)

// IsSecret reports whether the value of an environment variable must stay off command lines.
func IsSecret(variable string) bool {
	return variable == accessKeyEnv || variable == secretKeyEnv || variable == tokenEnv
}

// ReadsVariable reports whether a process may need an environment variable to reach a bucket.
func ReadsVariable(variable string) bool {
	for _, names := range variables {
		if slices.Contains(names, variable) {
			return true
		}
	}
	return IsSecret(variable) || variable == "SSL_CERT_FILE"
}

// accessKeys sign a bucket's requests. They come from the environment or from a file, and never from the network.
// The library's own reader of that file would also run programs, and ask sign-on services.
type accessKeys struct {
	file, profile string // no file, if they are from the environment
	current       atomic.Pointer[credentials.Value]
	reading       singleflight.Group
	signer        *credentials.Credentials
}

func findKeys(name Name) (*accessKeys, error) {
	k := &accessKeys{profile: cmp.Or(name.setting(profileOption), "default")}
	k.signer = credentials.New(k)
	id, secret := os.Getenv(accessKeyEnv), os.Getenv(secretKeyEnv)
	if id+secret != "" && !name.options.Has(credentialsOption) && !name.options.Has(profileOption) {
		if !k.take(id, secret, os.Getenv(tokenEnv)) {
			return nil, errcode.New(errcode.Invalid, "store %s needs both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and only one is set", name.short())
		}
		return k, nil
	}
	k.file = cmp.Or(name.setting(credentialsOption), inHome(".aws/credentials"))
	if why := k.read(); why != "" {
		return nil, errcode.New(errcode.Invalid, "store %s needs keys (%s): set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE. "+
			"A host that is reached by --shell needs the file, since no secret is put on its command line", name.short(), why)
	}
	return k, nil
}

// inHome returns "" for a user who has no home. An srun that exports only some variables leaves HOME out.
func inHome(path string) string {
	if home, err := os.UserHomeDir(); err == nil {
		return filepath.Join(home, path)
	} else if me, err := user.Current(); err == nil && me.HomeDir != "" {
		return filepath.Join(me.HomeDir, path)
	}
	return ""
}

func (k *accessKeys) take(id, secret, token string) bool {
	id, secret, token = strings.TrimSpace(id), strings.TrimSpace(secret), strings.TrimSpace(token)
	if id == "" || secret == "" {
		return false
	}
	k.current.Store(&credentials.Value{AccessKeyID: id, SecretAccessKey: secret, SessionToken: token, SignerType: credentials.SignatureV4})
	k.signer.Expire()
	return true
}

// read takes the file's keys, or says why it keeps the last ones.
func (k *accessKeys) read() (why string) {
	text, err := vfs.ReadText(k.file, vfs.MaxSettings)
	if err != nil {
		return err.Error()
	}
	file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true}, text)
	if err != nil {
		return k.file + " is not a credentials file" // the error would quote a line of it
	}
	value := func(key string) string { return file.Section(k.profile).Key(key).Value() }
	if !k.take(value("aws_access_key_id"), value("aws_secret_access_key"), value("aws_session_token")) {
		return k.file + " lacks aws_access_key_id or aws_secret_access_key under [" + k.profile + "]"
	}
	return ""
}

// renew reads the file again. Its file system may hang.
func (k *accessKeys) renew(ctx context.Context) {
	if k.file == "" {
		return
	}
	select {
	case <-k.reading.DoChan("", func() (any, error) { return k.read(), nil }):
	case <-ctx.Done():
	}
}

// advice is the way on once the server has refused the keys.
func (k *accessKeys) advice() string {
	if k.file == "" {
		return "check the keys in the environment and their rights to the bucket; give keys that expire in AWS_SHARED_CREDENTIALS_FILE instead, which is read again"
	}
	return "check the keys in " + k.file + " and their rights to the bucket; new keys there are taken up at once"
}

// censor removes the secrets from what a server or the library has said, since some repeat a request's headers.
func censor(text string, used ...*credentials.Value) string {
	for _, keys := range used {
		for _, secret := range []string{keys.SessionToken, keys.SecretAccessKey} {
			if secret != "" {
				text = strings.ReplaceAll(text, secret, "[secret]")
			}
		}
	}
	return text
}

// These implement credentials.Provider.

func (k *accessKeys) Retrieve() (credentials.Value, error) { return *k.current.Load(), nil }
func (k *accessKeys) IsExpired() bool                      { return false }
func (k *accessKeys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}
