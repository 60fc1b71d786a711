package chaos

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/rpc"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/lab/history"
	"halyard.example/kedge/internal/lab/s3server"
	"halyard.example/kedge/internal/launch/served"
	"halyard.example/kedge/internal/store"
)

// strangers tries each door of the sandbox's own agents and store, under a running job.
func (r *runner) strangers() {
	warmUp(r)
	own := r.credentials(r.storeDir())
	// These trust any server and name the right store, so that the agent has to refuse them for their keys.
	others := map[string]*tls.Config{
		"no certificate":            {InsecureSkipVerify: true, ServerName: own.ServerName},
		"another job's certificate": {InsecureSkipVerify: true, ServerName: own.ServerName, Certificates: r.credentials(filepath.Join(scratch, "other")).Certificates},
	}
	leader := fmt.Sprint(nodeIP(r.leader()[0]), ":", controlPort)
	r.must(r.askStatus(leader, own)) // or the refusals below would prove nothing
	for _, node := range r.nodes {
		control, data := fmt.Sprint(nodeIP(node), ":", controlPort), fmt.Sprint(nodeIP(node), ":", dataPort)
		r.intrusion("status without TLS at "+control, r.answersInTheClear(control))
		for who, config := range others {
			r.intrusion("status with "+who+" at "+control, r.askStatus(control, config) == nil)
			r.intrusion("a chunk stream with "+who+" at "+data, admitted(data, config))
		}
		for range 20 {
			for _, address := range []string{control, data} {
				r.babble(net.Dial("tcp", address))
				r.babble(tls.Dial("tcp", address, own))
			}
			r.babble(net.Dial("unix", r.cluster.Socket(node)))
		}
		if privileged() {
			r.otherUser(node)
		}
	}
	location, err := url.Parse(r.cluster.Store())
	r.must(err)
	server := strings.TrimPrefix(location.Query().Get("endpoint"), "http://")
	for range 20 {
		r.babble(net.Dial("tcp", server))
	}
	keys, err := s3server.EnsureKeys(r.ctx, location.Query().Get("credentials-file"))
	r.must(err)
	keys.Secret = "not-the-secret-of-this-store"
	wrongKeys := filepath.Join(scratch, "wrong-keys")
	r.must(os.WriteFile(wrongKeys, keys.Credentials(), 0o600))
	st, err := store.Open(served.URL(server, r.storeDir(), wrongKeys))
	r.must(err)
	defer st.Close()
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	_, err = st.List(ctx, "")
	r.intrusion("the store with a wrong secret", err == nil)
	for _, dir := range r.disks() {
		for path, info := range files(dir) {
			r.intrusion("the mode of "+path, info.Mode().Perm()&0o077 != 0)
		}
	}
	r.expect(r.job.now().exited == 0, "the job to be undisturbed", r.job.now())
	r.recovered()
	r.conclude()
}

func (r *runner) intrusion(what string, worked bool) {
	e := history.Event{Op: history.Intrusion, Note: what}
	if worked {
		e.Error = "it let a stranger in"
	}
	r.record.Note(e)
}

func (r *runner) credentials(dir string) *tls.Config {
	st, err := store.Open(dir)
	r.must(err)
	defer st.Close()
	config, err := creds.Ensure(r.ctx, st)
	r.must(err)
	return config
}

func (r *runner) askStatus(address string, as *tls.Config) error {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	link, err := rpc.Open(ctx, address, as, rpc.Commands)
	if err != nil {
		return err
	}
	defer link.CloseWith(ctx)()
	// Any word is an admission, and the leader has one for every command.
	return cmp.Or(link.Send(&pb.Command{Verb: pb.Command_STATUS}), link.Receive(&pb.News{}))
}

// answersInTheClear reports whether a command without TLS gets more than the 7 bytes of TLS's alert.
func (r *runner) answersInTheClear(address string) bool {
	conn, err := net.Dial("tcp", address)
	r.must(err)
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
	frame, err := rpc.Frame(nil, &pb.Command{Verb: pb.Command_STATUS})
	r.must(err)
	_, err = conn.Write(frame)
	r.must(err)
	answer, _ := io.ReadAll(conn)
	return len(answer) > 7
}

// admitted reports whether the server waits for a request. In TLS 1.3 a client learns of a refusal only when it reads.
func admitted(address string, config *tls.Config) bool {
	conn, err := tls.Dial("tcp", address, config)
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
	_, err = conn.Read(make([]byte, 1))
	return err == nil || errors.Is(err, os.ErrDeadlineExceeded)
}

// babble sends noise, often with small numbers in it, which pass for types and lengths.
func (r *runner) babble(conn net.Conn, err error) {
	r.must(err)
	defer conn.Close()
	var noise []byte
	for range r.rand.IntN(1 << r.rand.IntN(12)) {
		word := r.rand.Uint32() >> (8 * r.rand.IntN(5))
		noise = pick(r, []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian}).AppendUint32(noise, word)
	}
	_ = conn.SetDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := conn.Write(noise); err == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}

// otherUser opens the job as nobody, through a socket whose modes have been left wide open.
func (r *runner) otherUser(node int) {
	const nobody = 65534
	socket := r.cluster.Socket(node)
	r.must(errors.Join(os.Chmod(filepath.Dir(socket), 0o755), os.Chmod(socket, 0o777)))
	cmd := r.cluster.Command(r.ctx, node, "/proc/self/exe", "chaos", "rank", "--run", "stranger", "--size", "1",
		"--history", os.DevNull, "--steps", "0", "--patience", "0")
	cmd.Path, cmd.Args, cmd.Dir = "/proc/self/exe", cmd.Args[len(inNode(node)):], "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	out, _ := cmd.CombinedOutput()
	r.intrusion(fmt.Sprintf("kedge_open as another user, which gave %q", out), !strings.Contains(string(out), "open: "))
}
