# A command on a copy of the store reached the original job

Scripts: `copy-command-hits-original` and `copy-agent-joins-original`. A model that tested the operator's tools found both.

**How it showed.** The agents had a fixed port. A store was copied, and the copy was run once. While the original job ran again, `kedge reset --store COPY`
emptied the original, and left the copy as it was. An agent that was started by hand on the copy could join the original's cluster in the same way.

**Cause.** A copy keeps the original's key, and its stale lease named an address at which the original's leader now listened. Nothing on a link said which store it was for.

**Fix.** Every control link names its store's location in the TLS handshake, and an agent closes a link that names another. That covers commands,
watchers, sessions and Raft alike. New credentials for a copy would have done it too, but every agent of the copy would have had to agree on the moment of the change.

**Tests.** The scripts.

**Cost.** Commands and agents of earlier releases cannot talk to these agents. A copy at the very same path on another file system still looks like the original to whoever can reach both.
