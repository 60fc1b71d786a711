# `kedge recover` left pins that could never be whole

Scripts: `recover-pins-a-fragment` and `recover-pins-what-is-being-deleted`. A model that tested the operator's tools found them. Both came with [bringing a backup's checkpoints back](backup-copied-over-is-deleted.md).

**How it showed.** `recover` pinned a part of an old checkpoint in a copy of a running job's store, or one that a living leader was just deleting. Every `kedge run` then ended with 7, for the lost pin.

**Cause.** It pinned whatever it listed again, whole or not, and took any manifest under a tombstone for a backup's.

**Fix.** It pins only what is whole. A part of an old checkpoint is not listed, so that a second `recover` can still pin it if the rest arrives. Before it brings back files that have a tombstone, it asks for a leader, and leaves them to one that answers.
The first try left all of them, and two older scripts failed: a leader spares those that have no whole successor, and `recover` must still list these.

**Tests.** The scripts.

**Cost.** A backup that is copied over the store under running agents, against the manual, does not bring back what they have just deleted.
