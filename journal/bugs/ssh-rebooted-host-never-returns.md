# A host that had restarted never got an agent

Script: `test/privileged/launch/ssh-rebooted-host-never-returns.sh`.

A model found it. The class is HANG, and the trigger is an ordinary fault: a host loses power, and boots again.

With no spare left, Kedge waits `--node-wait` for the node to return.

The host answers ssh within seconds, but the job idles for all of `--node-wait`, and exits with 75: "waited 1m30s for h3 to return". By the code, such a host does not come back as a spare either, until TCP's keepalive gives up after two hours.

The dead host closed no connection, and nothing is ever written to an agent's input, so the old `ssh` lives on. `revive` in internal/launch/agents.go skips a host whose command still runs (`busy`). One byte on that input while the node is down would draw the reset. The tests' stand-in for ssh exits at once, which hides this.

The script needs `sshd.sh.inc` beside it, and Debian's openssh-server, which .ci/packages lacks.

**Fix.** `kedge run` sends each remote shell of an agent an empty line every 5 s. A host that has restarted resets the connection, and its agent is then started again as after any other end.

**Cost.** A packet for each host every 5 s. After a long absence, TCP may take two minutes to try again.
