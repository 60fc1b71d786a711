# A Fortran unit of --output gets its header again at each launch

Script: `test/privileged/outputs/fortran-unit-repeats-header.sh`. A model found it while trying to fix [the same for C and Python](given-output-repeats-header.md).

**How it shows.** A model opens its table before the load, and writes the header if `INQUIRE` gives the size 0. After a resume the table has two headers. No row is lost.

**Cause.** Each launch's file begins empty.

**Why it is open.** These were weighed, and none was built.

| Way | Why not |
|---|---|
| Fill the file under the unit | The unit keeps its own length and offset, so its next record would overwrite the saved rows. |
| Fill the file before the launch | The checkpoint is not chosen yet, and a model may empty the file as it opens it. |
| Refuse or drop a first line that equals the output's | A model that writes a banner at each launch gives the same bytes, and is right. |

Such a model can write its header when the load gives `KEDGE_NONE`, or use `kedge_output_path`.
