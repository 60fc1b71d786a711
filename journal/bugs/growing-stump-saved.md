# A stump of a growing file was saved

Script: review/growing-stump-saved. A model that tested the clients found it. 0.3.0 has it too.

**How it showed.** Eight sets grew from 1.0 to 2.4 MB, and the ninth was given up at 0.6 MB. It was saved with no word, and the job resumed from it.

**Cause.** A loss was measured from the least of the last eight sizes, and their growth counted as variation. Only a file below half of the oldest was short.

**Fix.** A file is expected to have its last size, less the deepest fall among those sizes. From four sizes on, their variation is that fall, or the difference
between their steps. Files that only vary are judged much as before, and [a lasting loss leaves a doubt](small-stumps-resumed.md).

**Test.** The script and `TestSetsThatLackLittleAreInDoubtUntilWholeOnesCome`.

**Cost.** A file that grows evenly and then drops by over an eighth costs two sets and a pin. A stump that lacks less than an eighth of a file whose size varies is still not seen.
