# A data file that was given as `--hostfile` got the command killed

Script: `test/privileged/stalls/oversized-host-file-kills.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `--hostfile` or `--topology` with a large data file is killed for memory, with no message. `--token-file` grows alike. 20 MB of zeros as a host file give an error message of 84 MB.

**Cause,** by the finder's reading. cmd/kedge/run.go:147, internal/launch/topology/topology.go:52.

**Fix.** `vfs.ReadText` takes at most 16 MiB of a file of settings. Errors quote at most 100 characters of a host's name.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** The topology, token and credentials files use it too, and an export's lists do with 256 MiB.
