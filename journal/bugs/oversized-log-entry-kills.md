# oversized-log-entry-kills

Script: `test/privileged/stalls/oversized-log-entry-kills.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A log entry that is damaged to 3 GiB gets `kedge list` and `kedge run` killed for memory, though its `.copy` is whole. An oversized manifest, lease, notice, identity or credentials file, and an export's JSON files, also took over 1.5 GB.

**Cause,** by the finder's reading. internal/store/directory.go:195 and bucket_read.go:30 read without a limit.

**Fix.** None has been tried yet, and the script is expected to fail.
