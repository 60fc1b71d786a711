# PBS jobs got the wrong number of ranks

Script: `test/privileged/launch/pbs-miscounts-ranks.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A node file with one host on four lines gives 1 rank. Chunks of 1, 3 and 3 give 6. Both end with 0.

**Cause,** by the finder's reading. inpbs.go:33 and :36.

**Fix.** Each host but the spares gets as many ranks as it has lines in the node file, also if there is only one host. A member of an ensemble may get any hosts, so it needs `--ranks` if they differ.

**Cost.** A job on one PBS host that 0.5.0 began with one rank now needs `--ranks 1`.
