# s3-rot-never-mended

Script: `test/privileged/copies/s3-rot-never-mended.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** One byte rots on MinIO's disk. `kedge verify` reports the object as unreadable, but does not rewrite it from the two nodes that have it. It stays "durable", and `drain --wait` gives 0. After the allocation, it can be neither restored nor exported.

**Cause,** by the finder's reading. A server that checks its own sums gives no wrong bytes. It breaks off the answer, or gives 503. Both become "does not answer" (store/bucket_read.go:92, bucket_call.go:113), and node/restore/check.go:89 mends only `vfs.Damaged`.

**Fix.** None has been tried yet, and the script is expected to fail.
