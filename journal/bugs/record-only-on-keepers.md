# record-only-on-keepers

Script: `test/privileged/copies/record-only-on-keepers.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A step is listed as saved, and the next allocation has all of its shards, but silently resumes from an older one.

**Cause,** by the finder's reading. A save does not wait for the first bundle's holders (control/coordinator/witness/records.go:63).

**Fix.** None has been tried yet, and the script is expected to fail.
