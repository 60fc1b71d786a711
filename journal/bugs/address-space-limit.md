# No message named a queue's limit on a process

Scripts: `address-space-limit` and `rank-limits-are-named`. A model that tested sites' habits found it.

**How it showed.** Under `ulimit -v` of 3 GB, six ranks of 256 MiB were told only "cannot allocate memory". The agent could die in the Go runtime, and `kedge doctor` found no fault.

**Fix.** The kernel's error says which limits can be the cause, so the agent and the library each add those that are set. The agent does that where its errors leave it: for a rank, the leader or its log.
`kedge doctor` compares each limit with what the job may need. If one is too low it stops there, since its measurements could die of the same limit.

The Go runtime cannot report a lack of address space, so buffers leave it 192 MiB, and `kedge run` names the limits when an agent fails. An agent with 16 ranks of 16 MiB had 3.7 GiB of address space, of which the C library
reserves 64 MiB for each thread. It now has one such arena in all.

The test with few descriptors found one more fault: the kernel dropped those that a rank had sent, and the agent called the request malformed.

**What is left.** An error can name several limits, as `EAGAIN` does not say which was reached. The doctor's figures are estimates for a rank on each core. The "out of memory" of the SCR and VeloC libraries names no limit.
