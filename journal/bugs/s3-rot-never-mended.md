# A rotten object in a bucket was never written again

Script: `test/privileged/copies/s3-rot-never-mended.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** One byte rots on MinIO's disk. `kedge verify` reports the object as unreadable, but does not rewrite it from the two nodes that have it. It stays "durable", and `drain --wait` gives 0. After the allocation, it can be neither restored nor exported.

**Cause.** A server that checks its own sums breaks off its answer, and only a medium error counted as damage.

**Fix.** A file is written again from a node if three reads in a row get no further while the store log can be read, whatever the error.

**Cost.** A store that is merely overloaded may be given a file again.
