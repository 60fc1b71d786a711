# No set was saved if its directory was made early

Script: `review/next-directory-made-early`. A model that tested the clients and `kedge run` found it. 0.3.0 is right.

**How it showed.** The program made the next set's empty directory at the start of an interval. Each set was refused, since the output had grown, and the job ended with 70.

**Cause.** The directory's creation began the set's span.

**Fix.** If the directory is still empty once it is followed, the span begins anew with its first file.

**Test.** The script.

**Cost.** A program that writes in the background is noticed from its first file on, as one with no directories is.
