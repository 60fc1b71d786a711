# Two SCR writes in one second were taken for one

Scripts: `scr-whole-seconds-delete.sh` and `scr-whole-seconds-torn.sh`. A model that reviewed the
fixes to the SCR and VeloC libraries found it.

**How it showed.** On ext4 with 128-byte inodes, which keeps whole seconds as Lustre does, `SCR_Delete` of an older checkpoint
deleted the newest one's only files. And a torn output's file passed for the checkpoint's, so the ranks restarted from different
steps. Release 0.3.0 did both.

**Cause.** A file is known by its size and time, and both were equal.

**Fix.** Before the program gets a path, the library waits until the file that it will replace is a second old, if that file's time
is a whole second. A checkpoint that went straight to Kedge has no such file, so its stamp is believed only where the table says
that it was placed. Elsewhere the bytes are compared.

**Tests.** The scripts, which failed before the fix.

**Cost.** One `stat` for each staged path, and up to a second for a program that writes one path twice within a second on such a
file system. It relies on the nodes' clocks agreeing to 50 ms when different nodes write one path.

**Not built.** Entering every routed path of an output as written would need no wait. But a program may route its checkpoint's files
as an output without writing them, and their only copy would then count as destroyed.
