# A loop device in hidden memory passed for a disk

Script: `hidden-memory-disk`. A model that tested the limits that the manual admitted found it.

**How it showed.** A node's `--dir` was on a loop device whose file lay in a tmpfs that was no longer mounted in view, as on a stateless node. The agent
took it, and a saved checkpoint was gone after a power cut.

**Cause.** The check followed the path that the kernel gives for the loop's file. That path led nowhere, and a failure to look counted as no flaw.

**Fix.** A loop device whose file cannot be found is refused at the agent's start. That includes a deleted file, which no restart brings back. The kernel
would name the file's device through `LOOP_GET_STATUS64`, but only to a user who may open the loop device, and agents are ordinary users.

**Tests.** Two more cases of `TestRealMounts` in `internal/base/medium`, and the script.

**Cost.** A container whose scratch space is a loop device on a real disk is refused too, until its user sets `KEDGE_LOOP_IS_DISK=1`. The fault suite's disks
are of the hidden kind on purpose, so it sets that. FUSE, ZFS and a virtual machine's disk are still taken on trust.
