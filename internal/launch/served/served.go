// Package served names a directory store that `kedge store serve` offers as a bucket.
// The server and those who start it share these names, and nothing else.
package served

import (
	"fmt"
	"path/filepath"

	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/store"
)

const (
	// Bucket is the name of the one bucket.
	Bucket = "kedge"
	// CertificateFile tells the bucket's clients which key is the cluster's.
	CertificateFile = "certificate.pem"
)

// URL is all that store.Open needs on the server's own machine. It makes the bucket and dir one store, so that a command may
// name either. dir is absolute and has no links. With no credentialsFile, the keys must be in the environment.
func URL(address, dir, credentialsFile string) string {
	return RemoteURL(address, dir, credentialsFile, filepath.Join(dir, creds.Key))
}

// RemoteURL is URL for a machine that has its own copy of the cluster's key. All must give the same name, whichever server they use.
func RemoteURL(address, name, credentialsFile, keyFile string) string {
	url := fmt.Sprintf("s3://%s?endpoint=http://%s&known-as=%s&key-file=%s", Bucket, store.QuoteSetting(address), store.QuoteSetting(name), store.QuoteSetting(keyFile))
	if credentialsFile != "" {
		url += "&profile=default&credentials-file=" + store.QuoteSetting(credentialsFile)
	}
	return url
}
