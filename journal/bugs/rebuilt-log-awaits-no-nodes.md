# After the log was rebuilt, a restore waited for nobody

Script: `rebuilt-log-awaits-no-nodes`. A model that tested the operator's tools found it.

**How it showed.** The store lost its log, and `kedge recover` rebuilt it. The nodes that held the newest checkpoint joined a few seconds after the others, and the job had resumed from an older one.

**Cause.** The roster went with the log, and nothing said that it was incomplete.

**Fix.** A log that is rebuilt says that some nodes are unheard of, as one does that has dropped nodes. The next epoch waits for `--nodes` of them, and keeps copies that it cannot account for.

**Test.** The script.

**Cost.** Until the job has saved, a restore takes one `--restore-wait` if fewer nodes come than `--nodes` says. Agents that are not told `--nodes` still cannot know whom to wait for.
A model that tested the fix saw that `kedge clean` is also refused until then, if a node has a copy from a call that never committed. With the roster gone, that looks the same as a part of a saved checkpoint whose other nodes are away.
