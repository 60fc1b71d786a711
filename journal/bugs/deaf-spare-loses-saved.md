# A spare that could not read made the job abandon a whole checkpoint

Script: `test/privileged/copies/deaf-spare-loses-saved.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A node dies, and the spare in its rack cannot reach data ports for a while. The job goes back to the durable step, and its next saves delete the saved one. That was whole on healthy nodes, and three other spares could read it. The manual may be read to allow it, but only the reader was out of reach. If the link stays down, the job goes back too, but cannot save, and returns to the saved step once the spare is replaced.

**Cause.** One reader's failed trial counted against the checkpoint.

**Fix.** A failed trial is made again, beside one by a node that is in neither the holders' domains nor the reader's, if there is such a node. If only the reader fails, it is called sick and the restore fails, so `kedge run` replaces it. The two trials begin together, since a link that was mended between them would put the blame on a sound reader. `TestOneReadersFailureNeverPassesACheckpointOver` shows it too.

**Cost.** Two launches fail before the job resumes. With no spare it stops, and does not go back.
