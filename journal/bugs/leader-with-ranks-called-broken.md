# leader-with-ranks-called-broken

Script: `test/privileged/store/leader-with-ranks-called-broken.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The leader's agent dies as its rank closes. All ranks exit with 0, and the status stays CRITICAL with every node back. It does not show if the agent is back at once.

**Cause,** by the finder's reading. control/coordinator/runs/standing.go:32.

**Fix.** None has been tried yet, and the script is expected to fail.
