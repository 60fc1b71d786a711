# disk-back-still-skips

Script: `disk-back-still-skips`. A model that tested the node's data path found it.

**How it showed.** A disk hung for 9 s during a save. With the documented `--memory`, every later checkpoint was skipped until a whole drain had ended.

**Cause.** A bundle that had given up on the disk only ever tried memory again. It kept the rank's one buffer, and only a new checkpoint,
which needed that buffer, would have tried the disk.

**Fix.** `Own.run` tries memory and, each second, the disk, until one of them has the bundle or another node has taken it over.

**Test.** The script.

**Cost.** A disk that keeps failing is asked for a file each second while a bundle has nowhere to go.
