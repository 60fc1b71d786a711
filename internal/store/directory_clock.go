package store

import (
	"context"
	"os"
	"strings"
	"time"
)

// ClockLead returns by how much this host's clock is ahead of the one that dates a directory's files, which it finds by writing key
// and deleting it. It is 0 for a bucket, whose server refuses such a host by itself.
func ClockLead(ctx context.Context, st Store, key string) (time.Duration, error) {
	d, isDirectory := st.Properties().Volume.(*directory)
	if !isDirectory {
		return 0, nil
	}
	began := time.Now()
	if err := st.Put(ctx, key, strings.NewReader("\n")); err != nil {
		return 0, err
	}
	var info os.FileInfo
	if err := d.do(ctx, func() (err error) {
		info, err = os.Stat(d.path(key))
		return err
	}); err != nil {
		return 0, err
	}
	return began.Sub(info.ModTime()), st.Delete(ctx, key)
}
