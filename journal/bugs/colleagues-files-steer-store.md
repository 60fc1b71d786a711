# In a store that was open to the group, a colleague's files were believed

Script: `test/privileged/access/colleagues-files-steer-store.sh`.

**Found by** a model, which went through the files that Kedge believes.

**How it showed.** A file in `unheard-pins/` made the job end with 11 for a missed pin. With a `checkpoints-apart`, nothing reached the store.

**Cause.** Agents checked the owners of the credentials and of four directories, and of no other name at the top.

**Fix.** They also check `identity.pem`, `unheard-pins`, `.kedge-input` and `.kedge-stopped`, and refuse to start. A `checkpoints-apart` is ignored unless the log's owner owns it. They do not check `job` and `notice`, which a colleague may have for other reasons.

**Test.** The script, which failed before the fix.

**Cost.** Five more checks at each start. A file that comes while the agents run is believed until the next start, so only a closed directory, as `kedge init` makes, keeps colleagues out altogether.
