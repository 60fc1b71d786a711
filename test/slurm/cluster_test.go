package slurm_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/test/testenv"
)

const (
	nodes = 6 // in racks of two
	// hangLimit ends a wait that will never be over.
	hangLimit = 3 * time.Minute
)

// inNamespaces reports whether the test runs in namespaces of its own. If not, it
// runs it there, so that no port is seen from outside and no daemon outlives it.
func inNamespaces(t *testing.T) bool {
	if os.Getpid() == 1 && os.Getenv("RING") != "" {
		return true
	}
	t.Parallel()
	testenv.Need(t, "slurm-wlm", "munge", "iproute2", "openmpi-bin", "libopenmpi-dev")
	unshare := testenv.Unshare(t)
	cmd := testenv.Command(t, "unshare", append(unshare, os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")...)
	cmd.Cancel = func() error { return cmd.Process.Kill() }
	path := filepath.Dir(testenv.Kedge(t)) + ":"
	if prefix := os.Getenv("SLURM_PREFIX"); prefix != "" { // a Slurm other than the system's
		path += prefix + "/bin:" + prefix + "/sbin:"
	}
	program := func(source string) string { return testenv.Compile(t, "mpicc", source, "testdata/start.c") }
	// The ranks are on different hosts here, so MPIEnv's loopback will not do.
	cmd.Env = append(os.Environ(), "PATH="+path+os.Getenv("PATH")+":/usr/sbin",
		"RING="+program("testdata/ring.c"), "UNCHANGED="+program("testdata/unchanged.c"), "MODEL="+program("../rehearse/testdata/model.c"), "STARTS="+t.TempDir(),
		"OMPI_MCA_pml=ob1", "OMPI_MCA_btl=self,tcp", "OMPI_MCA_mpi_yield_when_idle=1", testenv.SlowFinalize)
	t.Log(testenv.Output(t, cmd))
	return false
}

// slurm is a controller and its nodes, on a private network.
type slurm struct {
	*testing.T
	dir      string
	nodes    map[string]*exec.Cmd
	launches int // of the job, that the test has seen
}

func startSlurm(t *testing.T) *slurm {
	s := &slurm{T: t, dir: localtest.Dir(t), nodes: map[string]*exec.Cmd{}}
	me, err := user.Current()
	require.NoError(t, err)
	hosts := "127.0.0.1 localhost\n10.9.0.1 head\n"
	for i := range nodes {
		hosts += fmt.Sprintf("10.9.0.%d n%d\n", i+10, i)
	}
	s.write("hosts", hosts)
	if os.Getenv("SLURM_PREFIX") != "" { // a current Slurm looks for cgroups unless told not to, and 22.05 cannot be told
		s.write("cgroup.conf", "CgroupPlugin=disabled\n")
	}
	s.write("munge.key", rand.Text()+rand.Text())
	s.write("topology.conf", "SwitchName=r0 Nodes=n[0-1]\nSwitchName=r1 Nodes=n[2-3]\nSwitchName=r2 Nodes=n[4-5]\nSwitchName=top Switches=r[0-2]\n")
	// As at most sites, a job leaves nothing on its nodes' disks.
	s.write("epilog", fmt.Sprintf("#!/bin/sh\n/bin/rm -r %s && echo >>%s\n", s.path("local/kedge"), s.path("wiped")))
	// cred_expire is also how long a requeued job waits.
	s.write("slurm.conf", strings.NewReplacer("DIR", s.dir, "USER", me.Username).Replace(`ClusterName=test
SlurmctldHost=head
SlurmUser=USER
SlurmdUser=USER
AuthInfo=socket=DIR/local/munge.socket,cred_expire=5
StateSaveLocation=DIR/state
SlurmctldPidFile=DIR/slurmctld.pid
SlurmdSpoolDir=DIR/local/spool
SlurmdPidFile=DIR/local/slurmd.pid
TmpFS=DIR/local
Epilog=DIR/epilog
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=pmix
SelectType=select/cons_tres
SlurmdParameters=config_overrides
TopologyPlugin=topology/tree
SchedulerParameters=batch_sched_delay=0,sched_interval=1,bf_interval=1
NodeName=n[0-5] CPUs=2
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=all Nodes=ALL Default=YES State=UP GraceTime=40
PartitionName=urgent Nodes=ALL PriorityTier=2 State=UP
`))
	t.Setenv("SLURM_CONF", s.path("slurm.conf"))
	t.Setenv("KEDGE_AGENT_DIR", s.path("local/kedge"))
	t.Setenv("KEDGE_AGENT_SOCKET", s.path("local/agent.sock"))
	t.Setenv("KEDGE_AGENT_MEMORY", "64MiB")
	t.Setenv("KEDGE_RUN_AGENT_LOG", s.path("agents.log"))
	t.Setenv("TMPDIR", s.path("local"))
	s.run("sh", "-ec", `mkdir local state; chmod +x epilog; hostname head; mount --bind hosts /etc/hosts; ip link set lo up
		ip link add switch type bridge; ip address add 10.9.0.1/24 dev switch; ip link set switch up`)
	t.Cleanup(s.showLogs)
	s.run("kedge", "init", "checkpoints")

	s.run("sh", testenv.Path("test/slurm/testdata/munge.sh"), s.dir)
	s.daemon("slurmctld", "slurmctld", "-D")
	for i := range nodes {
		name := fmt.Sprint("n", i)
		s.nodes[name] = s.daemon(name, "unshare", "--net", "--uts", "--mount", "sh", testenv.Path("test/slurm/testdata/node.sh"), s.dir, fmt.Sprint(i))
	}
	s.await("idle nodes", func() bool {
		out, _ := exec.Command("sinfo", "--noheader", "--format=%D %t").Output()
		return string(out) == fmt.Sprintln(nodes, "idle")
	})
	return s
}

// powerOff pulls a node's cable first, so that nobody hears its connections close.
func (s *slurm) powerOff(name string) {
	s.run("ip", "link", "set", name, "down")
	require.NoError(s, s.nodes[name].Process.Kill())
}

func (s *slurm) path(name string) string { return filepath.Join(s.dir, name) }

func (s *slurm) write(name, text string) {
	require.NoError(s, os.WriteFile(s.path(name), []byte(text), 0o600))
}

func (s *slurm) read(name string) string {
	text, _ := os.ReadFile(s.path(name)) // it may not exist yet
	return string(text)
}

func (s *slurm) run(name string, args ...string) string {
	s.Helper()
	cmd := exec.Command(name, args...)
	cmd.Dir = s.dir
	return strings.TrimSpace(testenv.Output(s, cmd))
}

func (s *slurm) daemon(name string, argv ...string) *exec.Cmd {
	log, err := os.Create(s.path(name + ".log"))
	require.NoError(s, err)
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	require.NoError(s, cmd.Start())
	s.Cleanup(func() {
		_ = cmd.Process.Kill() // it may be a node that was powered off
		_ = cmd.Wait()
	})
	return cmd
}

func (s *slurm) await(what string, done func() bool) {
	s.Helper()
	began := time.Now()
	require.Eventually(s, done, hangLimit, 50*time.Millisecond, "waiting for %s", what)
	s.Logf("%s: %v", what, time.Since(began).Round(time.Millisecond))
}

func (s *slurm) showLogs() {
	s.Log(s.read("job.out"))
	logs, _ := filepath.Glob(s.path("*.log"))
	for _, log := range logs {
		if text := s.read(filepath.Base(log)); s.Failed() {
			s.Logf("%s:\n%s", log, text[max(0, len(text)-3000):])
		}
	}
}
