# A stump of a growing file was saved

Scripts: growing-stump-saved and yearly-means-stop-relaunch. A model that tested the clients found it. 0.3.0 has it too.

**How it showed.** Eight sets grew from 1.0 to 2.4 MB, and the ninth was given up at 0.6 MB. It was saved with no word, and the job resumed from it.

**Cause.** A loss was measured from the least of the last eight sizes, and their growth counted as variation. Only a file below half of the oldest was short.

**Fix.** A file is also compared with its last size, less the deepest fall among those sizes. From four sizes on, their variation is that fall, or the difference
between their steps. A set that is short only by this measure is passed over twice, and the third is saved with a pin.

At first such a loss weighed as much as any other. A model that tested the fix showed that this stopped a healthy job, whose file grows through the year and falls back in January.

**Test.** The scripts and `TestAFallFromAGrownSizeIsPassedOverAndStopsNothing`.

**Cost.** A file that grows evenly and then drops by over an eighth costs two sets and a pin. A stump of a growing file that is above half of the least of eight sizes
is still resumed from if it is the third in a row, or the program's last. One that lacks less than an eighth is not seen.
