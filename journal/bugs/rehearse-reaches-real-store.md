# A rehearsed script joined the real job

Script: rehearse-reaches-real-store. A model that tested the launcher found it.

**How it showed.** A job's script set `KEDGE_STORE` and `KEDGE_SOCKET` itself. Its rehearsal saved to the real store, and pushed the real checkpoints out.

**Cause.** Only the `kedge` command checked for another store, and the kernel's guard does not cover sockets.

**Fix.** In a rehearsal the library refuses another `KEDGE_STORE`. It always names the rehearsal's store to its agent, so a real agent refuses a rank that has only changed its socket.

**Test.** The script, which fails on 0.3.0. **Cost.** Such a script must keep the two variables if they are set; until then the status is 70, with that advice.
