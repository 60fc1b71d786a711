# hosts-order-splits-ensemble

Script: `test/privileged/launch/hosts-order-splits-ensemble.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** Two members with the same hosts in another order both claim a1 and a2. The second's agents fail there, and it ends with 75.

**Cause,** by the finder's reading. internal/launch/member.go:62: the digest of the unsorted list names the allocation.

**Fix.** None has been tried yet, and the script is expected to fail.
