package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/store"
)

// SocketFor returns where this user's agent for a store listens unless told
// otherwise. It reads no environment, which may differ between an agent and its
// ranks, and does not touch the store, which may be down. client/c/session/address.c has
// the same rule.
func SocketFor(name string) string {
	sum := fnv.New64a()
	sum.Write([]byte(storeName(name)))
	return fmt.Sprintf("%s/agent-%016x.sock", socketHome(), sum.Sum64())
}

func socketHome() string { return vfs.UserDir("/tmp", vfs.Private) }

// storeName makes a directory's path absolute and clean.
func storeName(name string) string {
	if name = strings.TrimSpace(name); !store.IsPath(name) {
		return name
	}
	if !filepath.IsAbs(name) {
		here, _ := unix.Getwd() // as the C library has it: os.Getwd prefers $PWD
		name = filepath.Join(here, name)
	}
	return filepath.Clean(name)
}

// Dial connects to the agent at path, however long that is. An agent that
// accepts is ready for ranks.
func Dial(path string) (conn net.Conn, err error) {
	err = withShortPath(path, func(short string) error {
		conn, err = net.Dial("unix", short)
		return err
	})
	return conn, err
}

// withShortPath gives use a name for path that fits in a sockaddr_un.
func withShortPath(path string, use func(short string) error) error {
	// systemd-tmpfiles keeps a socket that /proc/net/unix lists by its own path.
	if len(path) < len(unix.RawSockaddrUnix{}.Path) && filepath.IsAbs(path) {
		return use(path)
	}
	dir, err := os.OpenFile(filepath.Dir(path), unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), filepath.Base(path)))
}

// socket is a listener, and the file by which ranks find it.
type socket struct {
	*net.UnixListener
	path string
	file fs.FileInfo
}

func (s *socket) isThere() bool {
	now, err := os.Lstat(s.path)
	return err == nil && os.SameFile(now, s.file)
}

func (s *socket) close() {
	if s.isThere() {
		os.Remove(s.path)
	}
	s.Close()
}

// listen takes over the socket of a dead agent, but not of a living one.
func listen(path string) (*socket, error) {
	privacy := vfs.Shared
	if filepath.Dir(path) == socketHome() {
		privacy = vfs.Private
	}
	if err := vfs.MakeOwnDir(filepath.Dir(path), privacy); err != nil {
		return nil, fmt.Errorf("cannot use --socket: %w", err)
	}
	if info, err := os.Lstat(path); err == nil {
		if info.Mode().Type() != fs.ModeSocket {
			return nil, errcode.New(errcode.Invalid, "%s exists and is not a socket; choose another --socket", path)
		}
		conn, err := Dial(path)
		if err == nil {
			conn.Close()
		}
		if !errors.Is(err, unix.ECONNREFUSED) {
			return nil, errcode.New(errcode.Invalid, "another agent listens on %s; stop it, or choose another --socket", path)
		}
		os.Remove(path)
	}
	s := &socket{path: path}
	err := withShortPath(path, func(short string) error {
		listener, err := (&net.ListenConfig{Control: makePrivate}).Listen(context.Background(), "unix", short)
		s.UnixListener, _ = listener.(*net.UnixListener)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", path, err)
	}
	s.SetUnlinkOnClose(false)  // by then, the name may be another agent's
	s.file, _ = os.Lstat(path) // if it is gone already, it is made again
	return s, nil
}

// makePrivate sets a socket's mode before the bind, which gives that mode to its file.
func makePrivate(_, _ string, raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(fd uintptr) { err = unix.Fchmod(int(fd), 0o600) })
	return cmp.Or(controlErr, err)
}
