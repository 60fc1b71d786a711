# fortran-contiguous-dummy

Script: `libraries/fortran-contiguous-dummy`. A model that tested the clients and connectors found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: wrong. Rank: 1.
- Promise: P3a, C21.
- For users: a field's interior that is protected through a `target, contiguous` assumed-shape dummy is neither saved nor restored, and every call succeeds.
- How it showed: `call register('u', u(1:20, 1:20))`; the checkpoint was durable, and after the restore 400 of 400 cells were wrong. The manual recommends assumed-shape dummies, and says that a section with gaps is refused.
- Cause: the caller makes a packed temporary, as the standard requires, and client/fortran/descriptor.c:21 sees a dense array. It is a sibling of clients/fortran-assumed-shape, but needs no record field, and any compiler must make this copy.
- Fix: the same `pointer, intent(in)` recipe; name CONTIGUOUS in the manual beside explicit shape. Check that the guard chosen for that bug catches this temporary too.
