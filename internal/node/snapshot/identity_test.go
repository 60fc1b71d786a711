package snapshot

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

func helloFrom(h *fakeHost, env string) (hello Hello) {
	startRank(h, strings.Fields(env)...).do("close")
	h.locked(func() { hello = h.hellos[len(h.hellos)-1] })
	return hello
}

func TestIdentityFromTheLauncher(t *testing.T) {
	t.Parallel()
	const (
		slurm   = " SLURM_JOB_ID=5 SLURM_STEP_ID=2 SLURM_PROCID=1 SLURM_STEP_NUM_TASKS=6"
		openMPI = " OMPI_COMM_WORLD_RANK=2 OMPI_COMM_WORLD_SIZE=4 PMIX_NAMESPACE=77"
		key     = " OMPI_MCA_orte_precondition_transports="
	)
	h, runs := newHost(t), map[string]string{}
	for _, c := range []struct {
		env        string
		rank, size uint32
	}{
		{"", 0, 1},
		{"", 0, 1},
		{"SLURM_JOB_ID=5 SLURM_PROCID=0 SLURM_NTASKS=8", 0, 1}, // a batch script
		{slurm, 1, 6},
		{slurm + " SLURM_RESTART_COUNT=1", 1, 6},
		{slurm + " SLURM_STEP_ID=3 PMI_RANK=1 PMI_SIZE=6", 1, 6},
		{slurm + openMPI + key + "a", 2, 4},
		{slurm + openMPI + key + "b", 2, 4},
		{openMPI + " PMIX_NAMESPACE=prterun-host-12@1", 2, 4},
		{"PMI_RANK=3 PMI_SIZE=9 PMI_JOBID=x", 3, 9},
		{openMPI + " KEDGE_RANK=7 KEDGE_SIZE=8 KEDGE_RUN=mine", 7, 8},
	} {
		hello := helloFrom(h, c.env)
		require.Equal(t, [2]uint32{c.rank, c.size}, [2]uint32{hello.Rank, hello.Size}, c.env)
		require.NotContains(t, runs, hello.Run, c.env)
		runs[hello.Run] = c.env
	}
	require.Contains(t, runs, "mine")
	require.Contains(t, runs, helloFrom(h, slurm+" SLURM_PROCID=5").Run, "the ranks of a step share its ID")
	require.Equal(t, "ocean", helloFrom(h, "KEDGE_JOB=ocean KEDGE_SNAPSHOT=Copy KEDGE_MAX_STALL=250ms").Job)

	for env, want := range map[string]string{
		"KEDGE_RANK=1":                    "KEDGE_SIZE",
		"KEDGE_RANK=2 KEDGE_SIZE=2":       "KEDGE_RANK",
		"KEDGE_RANK=1x KEDGE_SIZE=2":      "KEDGE_RANK",
		"KEDGE_RANK=1 KEDGE_SIZE=2":       "no run ID",
		openMPI:                           "no run ID",
		slurm + " PMI_RANK=0 PMI_SIZE=20": "no run ID", // launched from a step, which is not its own
		"PMIX_RANK=0":                     "how many ranks",
		"KEDGE_SNAPSHOT=fork":             "auto, cow or copy",
		"KEDGE_MAX_STALL=-1":              "KEDGE_MAX_STALL",
	} {
		p := newPuppet(h, strings.Fields(env)...).start()
		require.Contains(t, p.expect(client.ErrInvalid, "open"), want)
		require.Contains(t, p.expect(client.ErrInvalid, "checkpoint"), want)
	}
}

func TestOpenWaitsForAStartingAgent(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	h.stop()
	require.Contains(t, newPuppet(h).start().expect(client.ErrNoAgent, "open"), "start `kedge agent`")
	p := newPuppet(h).start()
	p.tell("open")
	h.start()
	code, text := p.answer()
	require.Zero(t, code, text)
}

// Not parallel: until its exec, another test's child would hold the dead socket open.
func TestSocketIsTakenOnlyFromTheDead(t *testing.T) {
	h := newHost(t)
	require.ErrorContains(t, Serve(context.Background(), Config{Socket: h.socket}, h), "another agent listens")
	h.stop()
	require.NoError(t, os.WriteFile(h.socket, nil, 0o600))
	require.ErrorContains(t, Serve(context.Background(), Config{Socket: h.socket}, h), "not a socket")
	require.NoError(t, os.Remove(h.socket))
	dead, err := listen(h.socket)
	require.NoError(t, err)
	dead.Close()
	h.start()

	shared := t.TempDir()
	require.NoError(t, os.Chmod(shared, 0o777))
	require.Equal(t, errcode.Denied, errcode.CodeOf(vfs.CheckOwn(shared, vfs.Private)))
}

func refusal(t *testing.T, conn net.Conn, frame []byte) *message {
	defer conn.Close()
	_, err := conn.Write(frame)
	require.NoError(t, err)
	reply, err := receive(conn.(*net.UnixConn))
	require.NoError(t, err)
	return reply
}

func TestOtherVersionIsRefused(t *testing.T) {
	t.Parallel()
	conn, err := Dial(newHost(t).socket)
	require.NoError(t, err)
	frame := (&message{kind: kindHello, id: 3}).encode()
	frame[0]++
	reply := refusal(t, conn, frame)
	require.EqualValues(t, 3, reply.id)
	require.Contains(t, reply.text[0], "library of the agent's release")
}

// Three checks stand between users: the socket's mode, the rank's and the agent's.
func TestAnotherUsersRank(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	info, err := os.Stat(h.socket)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
	if os.Geteuid() != 0 {
		return // only root can become another user
	}
	h.stop()
	h.socket = filepath.Join(programs, "shared.sock")
	h.start()
	p := newPuppet(h)
	p.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	require.Contains(t, p.start().expect(client.ErrDenied, "open"), "may not use")
	require.NoError(t, os.Chmod(h.socket, 0o666))
	require.Contains(t, p.expect(client.ErrDenied, "open"), "belongs to user 0")

	dialled := make(chan net.Conn)
	go func() {
		runtime.LockOSThread() // only this thread changes its user
		var conn net.Conn
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, 0, nobody, 0); errno == 0 {
			conn, _ = net.Dial("unix", h.socket)
			_, _, _ = unix.RawSyscall(unix.SYS_SETRESUID, 0, 0, 0)
		}
		dialled <- conn
	}()
	conn := <-dialled
	require.NotNil(t, conn)
	reply := refusal(t, conn, (&message{kind: kindHello, arg: [4]uint64{0, 1}, text: [3]string{"job", "run"}}).encode())
	require.EqualValues(t, errcode.Denied, reply.code)
	require.Empty(t, h.hellos)
}
