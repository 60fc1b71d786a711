package process

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"

	"halyard.example/kedge/internal/node/snapshot"
)

// AgentAt returns the PID of the agent that listens on a socket.
func AgentAt(path string) (int, error) {
	conn, err := snapshot.Dial(path)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	socket, err := conn.(*net.UnixConn).File()
	if err != nil {
		return 0, err
	}
	defer socket.Close()
	agent, err := unix.GetsockoptUcred(int(socket.Fd()), unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, err
	} else if agent.Pid <= 0 {
		return 0, errors.New("the agent is in another PID namespace")
	}
	return int(agent.Pid), nil
}
