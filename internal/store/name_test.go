package store_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/store"
	"halyard.example/kedge/internal/store/storetest"
)

// setBucketEnv is for tests that only open stores, which sends nothing.
func setBucketEnv(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:9")
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
}

func TestBadNamesAreRefusedAndNotRepeated(t *testing.T) {
	setBucketEnv(t)
	broken := t.TempDir() + "/keys"
	require.NoError(t, os.WriteFile(broken, []byte("[default]\naws_secret_access_key hush\n"), 0o600))
	for _, name := range []string{
		"", "gs://me:hush@bucket", "s3://", "s3://me:hush@bucket/job", "s3://me:hush/x@bucket/job", "s3://bucket/a/../b", "s3://bucket/a//b", "s3://bucket/a\nb", "s3://bucket?secret=hush",
		"s3://bucket?region=a&region=b", "s3://bucket?endpoint=127.0.0.1:9", "s3://bucket?endpoint=http://me:hush@127.0.0.1:9", "s3://bucket?endpoint=http://127.0.0.1:9/bucket",
		"s3://bucket?credentials-file=" + broken, "s3://bucket?credentials-file=" + broken + "-missing", "s3:/bucket/job", "s3://bucket?known-as=me:hush@site",
	} {
		_, err := store.Open(name)
		require.Equal(t, errcode.Invalid, errcode.CodeOf(err), name)
		require.NotErrorIs(t, err, os.ErrNotExist)
		require.NotContains(t, err.Error(), "hush")
	}
}

func TestNamesOfOneStore(t *testing.T) {
	setBucketEnv(t)
	const name, elsewhere = "s3://bucket/job", "s3://bucket/job?endpoint=http://127.0.0.2:9"
	location := func(name string) string {
		location, err := storetest.Open(t, name).Location(t.Context())
		require.NoError(t, err)
		return location
	}
	for other, same := range map[string]bool{
		name + "/": true, name + "?endpoint=http://127.0.0.1:9/": true, elsewhere + "&known-as=127.0.0.1:9": true,
		name + "2": false, "s3://bucket": false, elsewhere: false, "/bucket/job": false, "s3://bucket/copy?known-as=127.0.0.1:9": false,
	} {
		require.Equal(t, same, store.SameName(name, other), other)
		require.Equal(t, same, location(name) == location(other), other)
		require.Equal(t, other == elsewhere, store.OnAnotherServer(location(name), location(other)), other)
	}
}
