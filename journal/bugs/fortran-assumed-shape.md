# gfortran's temporary copy is protected in place of a record's field (still open)

Script: clients/fortran-assumed-shape. A model that tested the client libraries found it.

**How it shows.** `cells%salt` is passed to a routine with an assumed-shape dummy, which protects it. Nothing is saved or restored, and every call succeeds.

**Cause.** gfortran 12.2 passes a copy, although both sides have the `target` attribute.

**What was fixed.** A restore or checkpoint refuses a region that the allocator hands out again, and one in a frame that has returned. Neither check can be wrong about live memory.
They catch the copy of an allocatable array unless its memory has been used again, and the copy made in a set-up routine. The manual now asks for a pointer dummy, which gets the true stride and is refused.
`TestFortranTemporariesThatHaveEndedAreRefused` shows all three.

**What remains.** The script's array is small and of fixed size, so its copy lies in the frame of the main program, which is still running. These were tried:

- The copy's descriptor counts from 0, so the stack could be searched for it. The compiler's dump shows that it equals, field for field, that of a local array `z(0:99)`, which programs may protect.
- A search for the strided original finds one for any array of equal values.
- A marker written into the array would be copied back into the model's field.
