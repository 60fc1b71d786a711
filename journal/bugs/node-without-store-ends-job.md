# node-without-store-ends-job

Script: `test/privileged/stalls/node-without-store-ends-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** In a restart from the store, one node's mount fails (or hangs). `kedge run` launches three times on the same nodes, exits with 70 and advises a rollback. Four spares stay idle, and Blame names a bystander.

**Cause,** by the finder's reading. A failed restore never counts against its node (control/coordinator/restores/restores.go:273), and is taken for a crash (launch/supervisor/failure.go:62).

**Fix.** None has been tried yet, and the script is expected to fail.
