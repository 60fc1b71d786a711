# No large bundle reached a bucket where `splice` is forbidden

Script: `test/privileged/stalls/splice-forbidden-stops-drain.sh`. A model saw it by reading, and another showed it with a seccomp filter on the agents.

**How it showed.** A checkpoint of 40 MB was saved, and never became durable.

**Cause.** An upload lends its pages to a pipe with `vmsplice`, and splices them to the socket. It copied instead only if the first call failed.

**Fix.** After any failure of the second, the bytes that the socket has not taken are copied. If the socket was to blame, that fails too.

**Elsewhere.** Copies on `--wire plain` had no other way at all, so each save waited a minute and went through the store. An agent now asks the kernel once whether it may use both calls, and otherwise copies. The script covers that too.

**Cost.** Three vain system calls for each part, in such a container.
