# oversized-host-file-kills

Script: `test/privileged/stalls/oversized-host-file-kills.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `--hostfile` or `--topology` with a large data file is killed for memory, with no message. `--token-file` grows alike. 20 MB of zeros as a host file give an error message of 84 MB.

**Cause,** by the finder's reading. cmd/kedge/run.go:147, internal/launch/topology/topology.go:52.

**Fix.** None has been tried yet, and the script is expected to fail.
