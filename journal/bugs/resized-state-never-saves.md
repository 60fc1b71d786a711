# A C rank whose state changed by much lost its next call

Script: `test/privileged/stalls/resized-state-never-saves.sh`. A model saw it on the real programs, and another made it repeat.

**How it showed.** A state of 2,000 MiB that grew to 2,600 just before a plain call had that call skipped. A tester had seen three of six skipped on huge pages. A model that adapts its mesh before each call could lose them all.

**Cause.** The buffer is mapped anew, and that had to fit in `max_stall`. Only saves by value were excused, and only if they had grown. [The earlier fix](growing-state-never-saves.md) covers growth of up to 3%.

**Fix.** A call that copies is excused in the same way if its state differs by over a sixty-fourth from the last call's, in any language and either direction.

**Cost.** That call's pause includes the first touch of the buffer: 1 to 2 s for 2,600 MiB on small pages, on a loaded machine. It was a skip after 0.5 s. That [broke promise 6](resized-state-pause.md), so a buffer now [keeps its mapping](../buffers-that-grow.md), and the script allows a skip at the first growth.
