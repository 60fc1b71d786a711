# Two required checkpoints waited for each other

Script: `required-deadlock`. A model that tested the data path found it.

**How it showed.** Two ranks shared a node with the documented `--memory`. Each made two calls with `KEDGE_REQUIRED`, and one was half a second
behind. All ranks stood still for two minutes, and both checkpoints were skipped.

**Cause.** Room went to whoever asked first. The early rank's second call took the idle buffer that the late rank needed for its first. Neither
bundle could be sealed, so no buffer came free. The finder saw the same on disks across nodes: the copies from a rank that was four calls ahead
filled its partner's cap, before the partner's own rank had made the first.

**Fix.** `leaveRoom`, in `internal/node/runs`, admits calls in order.

- A call gets memory only if enough can still be had for every rank that an earlier open call waits for.
- A required call waits while the node has as many open calls as its disk's cap has room for, beside what is kept. A partner cannot tell which
  call an incoming copy is of until it is sealed, so the sender holds back, and takes the partner's disk to be like its own.

Making every call wait for the node's other ranks would have been simpler. It would skip plain calls of ranks that drift apart, even with memory to spare.

**Tests.** `order_test.go` in `internal/node/agent` has one for each rule. The script shows the first.

**Cost.** At the smallest `--disk` that is allowed, a required call now waits until the one before is saved. A partner with a much smaller cap than the
sender's can still be filled.
