# After the log is rebuilt, `kedge clean` can be refused

Script: `clean-refused-after-recover`. A model that tested [the fix that brought it](rebuilt-log-awaits-no-nodes.md) found it. Release 0.3.0 does not have it.

**How it shows.** A node has a copy from a call that never committed, and `kedge recover` rebuilds the log. Every node returns, but `kedge clean` is refused, and says to bring back nodes that the job never had.
Nothing is lost. The refusal ends once the job has saved, and you can also delete `--dir` on each node.

**Cause.** A rebuilt log has no roster, so it says that some nodes are unheard of. The copy then looks like a part of a saved checkpoint whose record is on a node that is away.

**Fix.** The log says that it was rebuilt. Once `--nodes` agents have come, `kedge clean` gives such copies up.
