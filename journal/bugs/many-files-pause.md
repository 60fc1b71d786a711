# A call with 65,536 files pauses for over a second

Script: many-files-pause. A model that tested the clients and connectors found it.

**How it showed.** Each plain call took over 2 s, was skipped, and blamed the agent.

**Cause.** The call lists the files itself, and that used up the time that it allows the agent.

**What was fixed.** The rank's own work on its files no longer counts against `max_stall`, so these checkpoints are saved.

**What remains.** The call takes about 20 microseconds for each file in a directory of its own, which promise 6 does not allow for. The agent cannot take over the listing,
since the call has to refuse a missing file and copy an open one.

No fix was built in the last round. The size of the buffer and the table both come from the listing, so a call that left it to a thread would need another protocol, and could no longer
return the error for a missing file that kedge.h promises. Listing files as they are asked for does not help, since any of them may be written again before the call.

**The script** once judged by CPU time, so a fast machine would have passed it. It now traces the calling thread, and fails if that makes as many system calls as there are files. Today it makes about twelve for each.
It also times a call that is taken and one that is skipped, with the default `max_stall`. Each may sleep for 0.6 s, and compute for as long as one `lstat` of each file takes on that machine.
That was about 0.12 s where the first script allowed 0.6 s.

**Closed.** A call with over 4,096 files is refused unless it has `KEDGE_REQUIRED`. One with 4,096, each in its own directory, makes 49,217 system calls. An ordinary refusal marks each file for a second try, which would be as slow as the save,
so this one leaves the files for the agent to delete. The script accepts that refusal within the same bounds, and checks that a required call then saves all 65,536.
