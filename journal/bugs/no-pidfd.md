# On RHEL 8, an agent freed a buffer under a living rank

Script: `rhel8-cannot-stop-cluster`. A model found both faults by reading the code against RHEL 8.9's headers, which lack `pidfd_open`.

**How it showed.** `kedge local kill` and `down` failed with "function not implemented". Worse, an agent took any error of that call but `EMFILE` for the rank's end.
So it reused a buffer that the rank had taken and could still write, and that could have put wrong bytes in another snapshot. That was only read at first.
`TestTakenBufferOutlastsItsRankOnAnOldKernel` takes the call away with seccomp, and shows it: the buffer was released at once. A rank outside the agent's PID namespace, whose PID reads 0, met the same fate.

**Fix.** Three packages each had their own idea of a process. They now share `internal/base/proc`, where a process has ended only on proof: it is a zombie with no other thread,
its PID has a later birth, or the kernel says that there is no such PID. A process that cannot be looked at counts as living.

**Other ways.** Keeping `pidfd_open` and falling back to `/proc` would leave two paths, of which CI runs one. Signals still go through a pidfd where there is one, because Go's `os.FindProcess` does that.

**Cost.** A wait for an exit now polls every 2 ms. If a rank that the agent cannot see dies in the moment between taking a buffer and sending its table, that buffer stays set aside until the agent ends.
