package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/medium"
)

// TempDir makes a new directory for a cluster under parent. The default is the
// system's temporary directory, or /var/tmp where that cannot
// hold a node's disk.
func TempDir(parent string) (string, error) {
	if parent == "" {
		if parent = os.TempDir(); medium.Check(parent) != "" {
			parent = "/var/tmp"
		}
	}
	dir, err := os.MkdirTemp(parent, "kedge-cluster-")
	if err != nil {
		return "", errcode.New(errcode.Invalid, "%w; choose a --dir that exists and that you can write", err)
	}
	return dir, nil
}

// InTempDir calls work with a directory from TempDir. Then it stops the cluster
// there and deletes the directory. The logs are kept if work failed by itself,
// rather than because ctx ended.
func InTempDir(ctx context.Context, parent string, work func(dir string) error) error {
	dir, err := TempDir(parent)
	if err != nil {
		return err
	}
	outcome := work(dir)
	if err := Down(dir); err != nil {
		return errors.Join(outcome, err)
	}
	if outcome != nil && ctx.Err() != nil {
		outcome = context.Cause(ctx)
	} else if outcome != nil && os.Rename(filepath.Join(dir, "logs"), dir+"-logs") == nil {
		outcome = fmt.Errorf("%w\nthe cluster's logs are in %s-logs", outcome, dir)
	}
	return errors.Join(outcome, os.RemoveAll(dir))
}
