# A job whose agent died as it closed stayed CRITICAL

Script: `test/privileged/store/leader-with-ranks-called-broken.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The leader's agent dies as its rank closes. All ranks exit with 0, and the status stays CRITICAL with every node back. It does not show if the agent is back at once.

**Cause,** by the finder's reading. control/coordinator/runs/standing.go:32.

**Fix.** A rank that first finds its agent gone as it closes leaves a link beside the socket, `SOCKET.closed-RANK`. The next agent there reports those ranks as closed, and deletes the links. Having `kedge_close` fail was turned down, since the job has lost nothing.

**Test.** The script, which fails on 0.5.0.

**Cost.** The links stay if no agent starts there again.

**Elsewhere.** A rank that had already been told of the agent's death leaves no word, so a job that ends because of it is still called broken. So is any job until its node is back.
