# The order of `--hosts` split an ensemble in two

Script: `test/privileged/launch/hosts-order-splits-ensemble.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** Two members with the same hosts in another order both claim a1 and a2. The second's agents fail there, and it ends with 75.

**Cause,** by the finder's reading. internal/launch/member.go:62: the digest of the unsorted list names the allocation.

**Fix.** The sorted list names the allocation. A member is also refused if members with another list work on some of its hosts.

**Cost.** A member reads the logs of the directory's other lists as it joins. Two with different lists that join in the same moment can still miss each other.
