package local

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// Shell replaces this process with a line's, as ssh would run it on a host. Any host is this machine, with a domain and a disk in dir of its own.
func Shell(dir, host, line string) error {
	if dir == "" || filepath.Base(host) != host || !filepath.IsLocal(host) {
		return errcode.New(errcode.Invalid, "give --dir, and a host's name that is no path")
	}
	disk, err := vfs.Abs(dir + "/" + host)
	if err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(disk, 0o700), os.Setenv("KEDGE_AGENT_DIR", disk), os.Setenv("KEDGE_AGENT_SOCKET", disk+".sock"),
		os.Setenv("KEDGE_AGENT_DOMAIN", host), os.Setenv("KEDGE_AGENT_LISTEN", "127.0.0.1:0")); err != nil {
		return err
	}
	return syscall.Exec("/bin/sh", []string{"sh", "-c", line}, os.Environ())
}
