# gfortran's temporary copy is protected in place of a record's field

Script: fortran-assumed-shape. A model that tested the client libraries found it.

**How it shows.** `cells%salt` is passed to a routine with an assumed-shape dummy, which protects it. Nothing is saved or restored, and every call succeeds.

**Cause.** gfortran 12.2 passes a copy, although both sides have the `target` attribute.

**What was fixed.** A restore or checkpoint refuses a region that the allocator hands out again, and one in a frame that has returned. Neither check can be wrong about live memory.
They catch the copy of an allocatable array unless its memory has been used again, and the copy made in a set-up routine. The manual now asks for a pointer dummy, which gets the true stride and is refused.
`TestFortranTemporariesThatHaveEndedAreRefused` shows all three.

**What remains.** The script's array is small and of fixed size, so its copy lies in the frame of the main program, which is still running. These were tried:

- The copy's descriptor counts from 0, so the stack could be searched for it. The compiler's dump shows that it equals, field for field, that of a local array `z(0:99)`, which programs may protect.
- A search for the strided original finds one for any array of equal values.
- A marker written into the array would be copied back into the model's field.

A second attempt printed every descriptor on the stack from inside the protect call, for this copy, for the copy of a section, and for local arrays that count from 0.

- They were equal at `-O0`, at `-O2` and with `-fopenmp`, and no descriptor of the strided original was on the stack.
- The main program's frame is no sign of a copy: gfortran keeps the main program's own small arrays there too.
- No flag that Kedge could pass on moves the copy to the heap. `-fno-inline-arg-packing` leaves it on the stack, and `-fmax-stack-var-size=0` makes it static.
- Bytes that never change are no sign either, since a local array of constants has those.

So the copy differs from a local array only in what the program does later, and any refusal would hit programs that follow the manual.
`-Warray-temporaries` does name both kinds of copy when the program is compiled, and the manual now says so.

## A third attempt: no fix is possible

These two main programs call the script's `register`. The first is wrong. The second follows the manual of every release, and keeps the first salinity as a reference that never changes.

```fortran
call register(cells%salt)        ! wrong

real(8), target :: first(0:999)  ! right
first = cells%salt
call register(first)
cells%salt = first
```

The second spells out what gfortran makes of the first. At `-O2` both have the same two copy loops, with the descriptor at the bottom of the frame and the array 64 bytes above it.
Both were linked with a stub in place of `kedge_protect`, and run without address randomisation. At `-O0` it got the same address, type, bounds and strides from each, and the bytes were the same later on.
At `-O2` the address differed by 16 bytes. A pair with a section and a `contiguous` dummy gave the same results.

So nothing that the library can see, at the call or later, tells the two apart, and it has no way to find `cells`. The new ideas all fail on this pair, or on another right program:

| Idea | Why it fails |
|---|---|
| Refuse an array on the stack whose bytes never change. | It refuses `first`, and also the sums of a time average that are zero at each checkpoint, which the manual says to protect. The refusal would come in the middle of a run. |
| Refuse every array on the stack, and ask for `save`. | It ends both bugs, but refuses a small array of the main program that is protected where it is declared, as the manual shows. |
| Make the bad call fail to compile. | The copy is made at the call of the user's own routine. Inside that, the dummy is a valid target, so only an interface that takes nothing but pointers would reject it, and the manual's examples with it. |
| Have pkg-config pass `-fmax-stack-var-size=1`. | The copy does go to the heap then, where Kedge finds it freed. But the flag makes the program's local arrays static, which breaks its threads. |
| Have it pass `-Werror=array-temporaries`. | That fails on every other temporary in the program. |

## A fourth attempt: ask the compiler

The pair above is the same only as machine code, so this attempt looked for something that gfortran 12.2 can be made to add. Each would reach only programs that take their flags from pkg-config.

| Idea | What came of it |
|---|---|
| Pass `-fcheck=array-temps`, and catch the runtime's warning in the library. | It does fire for both scripts. But it comes before the copy is made, and has neither its address nor its end. The right call `register(z, cells%salt)`, which protects only the local `z`, gives the same warning from the same frame. |
| Have `-fsanitize-address-use-after-scope` mark the copy's end. | The compiler's dumps have no mark for the copy, and no clobber of it at `-O2`. |
| Pass `-g`, and refuse memory in a frame that no variable covers. | The copy has no name in the debug information, so this could be sure. It needs an unwinder and a DWARF reader in every rank, and was not built. |
| Fork at the call, and see where the child copies a marker to. | The child would run the user's code with MPI's shared memory mapped. It was not built. |

**Closed.** Fortran now passes its state by value (../state-by-value.md), so Kedge keeps no address. The script demands the exact values, and no longer accepts a refusal.
