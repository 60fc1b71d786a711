# A lease that had rotted in a bucket stopped every allocation

Script: `test/privileged/stalls/s3-rotten-lease-stops-job.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** One byte of an old lease rots on MinIO's disk. No new allocation starts, the error names no object, and `kedge recover` says that the store is ready.

**Cause,** by the finder's reading. format/ledger/lease.go:60 passes over only `vfs.Damaged` and wrong bytes. store/bucket_call.go leaves the key out of its errors.

**Fix.** The error names the object, and `kedge recover` deletes a lease that alone cannot be read (`s3-rotten-lease-is-recovered`). The first fix had agents pass it over by themselves, [which let a rival in](throttled-lease-admits-rival.md).

**Test.** The script, which fails on 0.5.0.

**Cost.** It takes that command.

**Elsewhere.** Log entries and manifests have their copies, and an old manifest is passed over in the same way. A rotten `identity.pem` is written again from the log (`s3-rotten-identity-stops-job`). A rotten `certificate.pem` still stops the agents, but is now named.
