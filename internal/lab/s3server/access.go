package s3server

import (
	"context"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/launch/served"
	"halyard.example/kedge/internal/store"
)

const region = "us-east-1"

// showCertificate gives a directory store's certificate to the bucket, if that has none. With
// a new one, a store that has no identity.pem would no longer be the one that the nodes' copies belong to.
func showCertificate(ctx context.Context, dir string) error {
	files, err := store.Open(dir)
	if err != nil {
		return err
	}
	if _, err := files.Get(ctx, served.CertificateFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	text, err := files.Get(ctx, keyFile)
	if block, _ := pem.Decode(text); block != nil && block.Type == "CERTIFICATE" {
		return files.Create(ctx, served.CertificateFile, pem.EncodeToMemory(block))
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

const credentialsFormat = "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n"

// Credentials returns the keys as the text of an AWS credentials file.
func (k Keys) Credentials() []byte { return fmt.Appendf(nil, credentialsFormat, k.ID, k.Secret) }

// EnsureKeys returns a server's keys: from a private file, which it creates if that is missing, or with no file from the environment.
func EnsureKeys(ctx context.Context, file string) (k Keys, err error) {
	if file == "" {
		k = Keys{os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")}
		return k, k.check()
	}
	text, err := store.EnsureFile(ctx, file, Keys{"kedge", rand.Text()}.Credentials(), vfs.Private)
	if err != nil {
		return k, err
	}
	if _, err := fmt.Sscanf(text, credentialsFormat, &k.ID, &k.Secret); err != nil {
		return k, errcode.New(errcode.Invalid, "%s must have the lines [default], aws_access_key_id = ID and aws_secret_access_key = SECRET; delete it to have one made", file)
	}
	return k, k.check()
}
