# A log entry of 3 GiB got its readers killed

Script: `test/privileged/stalls/oversized-log-entry-kills.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A log entry that is damaged to 3 GiB gets `kedge list` and `kedge run` killed for memory, though its `.copy` is whole. An oversized manifest, lease, notice, identity or credentials file, and an export's JSON files, also took over 1.5 GB.

**Cause,** by the finder's reading. internal/store/directory.go:195 and bucket_read.go:30 read without a limit.

**Fix.** `Get` refuses a file of over 256 MiB by its size, and such a file counts as damaged.

**Test.** The script, which fails on 0.5.0.

**Cost.** One `fstat` for each `Get`.

**Elsewhere.** That covers manifests, leases, the notice and the credentials.
