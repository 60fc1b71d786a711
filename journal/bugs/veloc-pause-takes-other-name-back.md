# A pause of two nodes takes another VeloC name back a version

Script: `test/e2e/veloc/veloc-pause-takes-other-name-back.sh`. A model found it, as a tester.

**How it shows.** Mesh 2 is saved and not yet durable. The two nodes that hold a part of it pause for longer than `--restore-wait`, as the program checkpoints the ocean. That call succeeds and carries mesh 1, mesh 2 is deleted, and the next run gets the wrong mesh.

**Cause.** A change of name reads the other names from the newest checkpoint by an ordinary probe, which falls back as it does for a new run.

**Fix.** The run remembers the newest checkpoint that it has restored or seen saved. If the probe gives an older one, the call fails, and nothing is passed over. The ranks first agree on that ID, which also makes them wait for ranks that are paused, so the script lets the ranks of the paused agents run.

**Cost.** One reduction at each change of name. A run whose newest checkpoint is out of reach cannot save another name until it is back, or the run restarts.
