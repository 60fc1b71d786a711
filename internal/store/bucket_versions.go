package store

import (
	"context"

	"halyard.example/kedge/internal/base/errcode"
)

// CheckDeletes fails for a bucket that keeps old versions. One that does not say, as to keys that may not ask, passes.
func CheckDeletes(ctx context.Context, s Store) error {
	b, isBucket := s.Properties().Uploads.(*bucket)
	if !isBucket {
		return nil
	}
	var keeps bool
	_ = b.call(ctx, "", 1, func(ctx context.Context) error {
		versioning, err := b.client.GetBucketVersioning(ctx, b.name.bucket)
		keeps = versioning.Enabled() && len(versioning.ExcludedPrefixes) == 0 // MinIO may have exempted this one
		return err
	})
	if keeps {
		return errcode.New(errcode.Invalid, "bucket %s keeps versions, so deleted checkpoints would stay, and each save would be slower than the last: "+
			"suspend its versioning, or use another bucket", b.name.bucket)
	}
	return nil
}
