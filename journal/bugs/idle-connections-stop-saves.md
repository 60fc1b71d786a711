# Idle connections with no credentials used up the descriptors of an agent

Script: `test/privileged/access/idle-connections-stop-saves.sh`.

**Found by** a model, from a lead.

**How it showed.** With a limit of 300 files and 400 idle connections, a required checkpoint call failed. The agent also called two good copies damaged, as it could not open them.

**Cause.** An agent accepted every connection, and kept it until its handshake timed out.

**Fix.** Each of its two listeners takes only a quarter of the descriptors for connections that have shown no credentials. Others wait in the kernel. To close the oldest instead could keep thousands of slow agents from ever getting through.

**Test.** The script, which failed before the fix.

**Cost.** None while there are fewer. During a flood, an agent's own new connections still wait behind the idle ones.
