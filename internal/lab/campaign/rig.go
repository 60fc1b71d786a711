package campaign

import (
	"context"
	"embed"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"halyard.example/kedge/internal/lab/ocean"
)

//go:embed rig
var sources embed.FS

func (t *trial) path(names ...string) string {
	return filepath.Join(append([]string{t.Rig}, names...)...)
}
func (t *trial) store() string { return t.path("store", "job") }

// jobEnv is all of a job's environment, so that none of the user's settings reaches it.
func jobEnv(rig string) []string {
	env := []string{
		"PATH=" + filepath.Join(rig, "bin") + ":" + searchPath(),
		"OMPI_ALLOW_RUN_AS_ROOT=1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1",
	}
	for _, setting := range []string{
		"plm_rsh_agent=campaign-ssh", "plm_rsh_no_tree_spawn=1", "routed=direct", "odls_base_sigkill_timeout=0",
		"orte_set_default_slots=1", "hwloc_base_binding_policy=none",
		"rtc=^hwloc", "pml=ob1", "btl=self,tcp", "osc=^ucx,rdma", "btl_tcp_if_include=eth0",
		"mpi_yield_when_idle=1", "opal_event_include=epoll", // see rig/idle.c
	} {
		env = append(env, "OMPI_MCA_"+setting)
	}
	return env
}

func searchPath() string { return os.Getenv("PATH") + ":/usr/sbin:/sbin" }

// buildRig makes the machine, and starts its clock.
func (t *trial) buildRig(ctx context.Context) error {
	rig, err := fs.Sub(sources, "rig")
	if err != nil {
		return err
	}
	mpirun, err := exec.LookPath("mpirun")
	if err != nil {
		return err
	}
	sample, err := t.sample()
	if err != nil {
		return err
	}
	err = errors.Join(os.CopyFS(t.Rig, rig), os.Chmod(t.path("bin", "mpirun"), 0o700), os.Chmod(t.path("bin", "campaign-ssh"), 0o700),
		os.Symlink(mpirun, t.path("real-mpirun")), os.WriteFile(t.path("sample"), sample, 0o600), syscall.Mkfifo(t.path("clock"), 0o600))
	if err != nil {
		return err
	}
	pipe, err := os.OpenFile(t.path("clock"), os.O_RDWR, 0) // it stays open between launches
	if err != nil {
		return err
	}
	go t.clock.listen(pipe)
	if err := t.inRig(ctx, "sh", "-c", "cc -O2 -o bin/store store.c $(pkg-config --cflags --libs fuse3)"); err != nil {
		return fmt.Errorf("the store needs libfuse 3.12 or later, with its headers: %w", err)
	}
	return t.inRig(ctx, "sh", "machine.sh", fmt.Sprint(t.storeRate()))
}

func (t *trial) inRig(ctx context.Context, args ...string) error {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir = t.Rig
	return complete(cmd)
}

// buildModel links the model with a back end, and with its library if it has one.
func (t *trial) buildModel(ctx context.Context, backend, prefix, library string, options ...string) error {
	args := []string{"mpicc", "-O3", "-Wall", "-Wextra", "-pthread", "-rdynamic", "-o", "bin/" + backend + "-model", "model.c", "idle.c", backend + ".c"}
	if library != "" {
		args = append(args, "-isystem", prefix+"/include", "-l"+library)
		for _, lib := range []string{prefix + "/lib", prefix + "/lib64"} {
			args = append(args, "-L"+lib, "-Xlinker", "-rpath="+lib)
		}
	}
	return t.inRig(ctx, slices.Concat(args, options, []string{"-lm"})...)
}

func (t *trial) modelArgs() []string {
	return []string{
		"rig=" + t.Rig, fmt.Sprint("bytes=", t.Bytes), fmt.Sprint("step=", t.site.Step.Seconds()), fmt.Sprint("set-up=", t.site.SetUp.Seconds()),
		fmt.Sprint("interval=", times(1/t.Scale, t.Interval).Seconds()),
		fmt.Sprint("between-faults=", t.schedule.betweenFaults(t.site.Allocation).Seconds()),
	}
}

// sample returns the values with which the ranks fill their state, as they lie in memory.
func (c Config) sample() ([]byte, error) {
	read, order := ocean.Sample, binary.ByteOrder(binary.NativeEndian)
	if c.Data != "" {
		read, order = func() ([]byte, error) { return os.ReadFile(c.Data) }, binary.BigEndian
	}
	data, err := read()
	if err != nil {
		return nil, err
	}
	var sample []byte
	for word := range slices.Chunk(data[:len(data)/8*8], 8) {
		value := order.Uint64(word)
		if isLand := value<<1 == 0; !isLand || !Schedules[c.Schedule].OpenWater {
			sample = binary.NativeEndian.AppendUint64(sample, value)
		}
	}
	if len(sample) == 0 || len(data)%8 != 0 {
		return nil, invalid("--data must be a file of big-endian float64 values, of which some are not zero")
	}
	return sample, nil
}
