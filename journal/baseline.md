# The baseline

The tag `baseline` (5cc89e9) is the first commit whose `make demo` ran the whole job and that had `kedge bench save`.
Later versions are measured against it.

In a fresh clone the demo took 46 s, on 32 cores at a load average near 80. With 16 ranks and 32 MiB of state:

| Figure | |
|---|---|
| Pause, by copy | 13 ms median |
| Time to saved | 70 ms |
| One drain | 6.6 intervals |
| Lost rack to first new step | 175 ms, with no store reads |
| Restore from the store | 4.99 s |
| Runtime lost | 61%, nearly all of it the change of allocation |

Do not use it for real work. Among the faults found since, it deletes the unpinned checkpoints of a copied store.
