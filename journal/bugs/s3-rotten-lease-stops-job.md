# s3-rotten-lease-stops-job

Script: `test/privileged/stalls/s3-rotten-lease-stops-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** One byte of an old lease rots on MinIO's disk. No new allocation starts, the error names no object, and `kedge recover` says that the store is ready.

**Cause,** by the finder's reading. format/ledger/lease.go:60 passes over only `vfs.Damaged` and wrong bytes. store/bucket_call.go leaves the key out of its errors.

**Fix.** None has been tried yet, and the script is expected to fail.
