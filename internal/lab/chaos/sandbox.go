package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/base/medium"
	"halyard.example/kedge/internal/launch/local"
)

// A scenario runs in network, mount and process namespaces of its own, so nothing
// that it breaks or leaves behind reaches the machine. Its own network namespace
// is the router between the nodes', and holds the store and the operator.
const (
	gatewayIP   = "10.99.0.252"
	operatorIP  = "10.99.0.253"
	storeIP     = "10.99.0.254"
	controlPort = 7000
	dataPort    = controlPort + 1
	scratch     = "/run" // a tmpfs of the sandbox's own
)

func nodeIP(node int) string { return fmt.Sprint("10.99.0.", node+1) }

func netnsPath(node int) string { return filepath.Join(scratch, "netns", local.NodeName(node)) }

// privileged reports whether this is the machine's root, who can mount disk
// images and act as another user, and not only the root of a user namespace.
func privileged() bool {
	ids, _ := os.ReadFile("/proc/self/uid_map")
	return os.Geteuid() == 0 && strings.Contains(string(ids), "4294967295")
}

// sandboxed returns a command that runs this program in a new sandbox.
func sandboxed(ctx context.Context, args ...string) (*exec.Cmd, error) {
	self, err := os.Executable()
	cmd := exec.CommandContext(ctx, self, args...)
	cmd.Env = append(os.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET | unix.CLONE_NEWNS | unix.CLONE_NEWPID}
	if !privileged() {
		cmd.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return cmd, err
}

// furnish makes a new sandbox's mounts and network.
func furnish(nodes int, linkRate string) error {
	if os.Getpid() != 1 {
		return errors.New("this is not a sandbox; use kedge chaos run")
	}
	// This comes first, or the other mounts would show outside.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make the sandbox's mounts private: %w", err)
	}
	err := errors.Join(
		unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0),
		unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""),
		unix.Mount("tmpfs", scratch, "tmpfs", 0, "mode=755"))
	// A new network namespace starts with the machine's settings.
	for setting, value := range map[string]string{"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0",
		"conf/all/arp_ignore": "0", "conf/default/arp_ignore": "0"} {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/"+setting, []byte(value), 0))
	}
	if err != nil {
		return fmt.Errorf("set up the sandbox: %w", err)
	}
	// The rule for local addresses moves down, so that a cut can come before it.
	router := []string{"link set lo up", "rule add pref 32000 lookup local", "rule del pref 0"}
	for _, address := range []string{gatewayIP, operatorIP, storeIP} {
		router = append(router, "address add "+address+" dev lo")
	}
	for node := range nodes {
		name := local.NodeName(node)
		router = append(router, "netns add "+name,
			fmt.Sprintf("link add name %s mtu 60000 type veth peer name eth0 mtu 60000 netns %[1]s", name),
			"link set "+name+" up",
			fmt.Sprintf("route add %s dev %s src %s", nodeIP(node), name, operatorIP))
	}
	err = ip(nil, router...)
	for node := 0; node < nodes && err == nil; node++ {
		err = ip(inNode(node), "link set lo up", "link set eth0 up", "address add "+nodeIP(node)+" dev eth0",
			"route add default via "+gatewayIP+" dev eth0 onlink")
		if linkRate != "" && err == nil {
			err = tool("", "tc", "qdisc", "add", "dev", local.NodeName(node), "root", "tbf", "rate", linkRate, "burst", "256k", "latency", "100ms")
		}
	}
	return err
}

// inNode goes before a command that is to run in a node's network.
func inNode(node int) []string { return []string{"nsenter", "--net=" + netnsPath(node)} }

func ip(prefix []string, commands ...string) error {
	return tool(strings.Join(commands, "\n")+"\n", append(prefix, "ip", "-batch", "-")...)
}

func tool(input string, argv ...string) error {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd, err, out)
	}
	return nil
}

func imagePath(dir string) string {
	return filepath.Join(scratch, fmt.Sprintf("%x.img", xxh3.HashString(dir)))
}

// makeDisk gives dir an ext4 file system of its own, which can fill up and lose power.
func makeDisk(dir string, bytes int64) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := tool("", "mkfs.ext4", "-q", "-m0", "-b4096", imagePath(dir), fmt.Sprint(bytes>>10, "k")); err != nil {
		return err
	}
	return errors.Join(mountDisk(dir), os.Chmod(dir, 0o700), os.Remove(filepath.Join(dir, "lost+found")))
}

// mountDisk turns off what would save a file that was never synced. The image lies in memory but plays a disk,
// and an agent would trace it there and refuse it. So it is mounted by a second path, which is then taken away, and vouched for.
func mountDisk(dir string) error {
	view := imagePath(dir) + ".view"
	if err := errors.Join(os.MkdirAll(view, 0o700), unix.Mount(scratch, view, "", unix.MS_BIND, "")); err != nil {
		return fmt.Errorf("make a second path to %s: %w", imagePath(dir), err)
	}
	err := tool("", "mount", "-o", "loop,noauto_da_alloc,commit=600", filepath.Join(view, filepath.Base(imagePath(dir))), dir)
	return errors.Join(err, unix.Unmount(view, unix.MNT_DETACH), os.Setenv(medium.TrustEnv, "1"))
}

// shutDown drops every write that was not synced to the file system of dir, and fails all later calls on it.
func shutDown(dir string) error {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(file.Fd()), shutdown, noLogFlush), file.Close()); err != nil {
		return fmt.Errorf("shut down %s: %w", dir, err)
	}
	return nil
}

// awaitRelease waits until no loop device has the image of dir. The mount namespace of a process that has just ended
// can still hold the file system that was shut down, and mount(8) would then give that one again.
func awaitRelease(dir string) error {
	for began := time.Now(); time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
		if devices, err := exec.Command("losetup", "--associated", imagePath(dir)).Output(); err != nil || len(devices) == 0 {
			return err
		}
	}
	return fmt.Errorf("something still holds the disk of %s", dir)
}

// cutPower drops every write that was not synced to the file systems of dirs, the outermost first.
func cutPower(dirs ...string) (err error) {
	for _, dir := range slices.Backward(dirs) {
		if err := errors.Join(shutDown(dir), unix.Unmount(dir, 0), awaitRelease(dir)); err != nil {
			return fmt.Errorf("cut the power of %s: %w", dir, err)
		}
	}
	for _, dir := range dirs {
		err = errors.Join(err, mountDisk(dir))
	}
	return err
}
