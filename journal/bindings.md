# Bindings: the core must hold the program's own memory

`kedge_protect` keeps an address. If a binding hands it the address of a copy, every later checkpoint saves stale or
freed bytes, every hash verifies, and the restore is wrong with no error. Fortran and Python both make such copies
unasked, so this decided the shape of both bindings.

## Fortran

The plan was a module procedure with a `type(*), dimension(..)` argument, which tests `is_contiguous` and calls C. Before
writing it, a probe printed the descriptor that C receives from gfortran 12.2 for each kind of actual argument. `p` is an
array of 32-byte records with an 8-byte field `y`.

| Actual argument | Through a procedure, `type(*)` | Through a procedure, `class(*)` | Straight to `bind(c)` |
|---|---|---|---|
| `a(1:2, :)` | true strides | true strides, wrong element size | true strides |
| `p%y`, `p%v(1)` | **a contiguous copy** on the stack | base of `p`, not of `y` | stride 32, true address |
| a pointer or `associate` name for `p%y` | **a contiguous copy** on the heap | stride 32, wrong element size | stride 32 |
| `c(:)(1:2)` | **a contiguous copy** | stride 7, wrong element size | stride 7 |
| `z%im` | compiler crash | base of `z` | stride 8 |
| `a + 1`, `a([1, 3], 1)` | refused by `intent(inout)` | the same | the same |
| a `class(t)` array | right | garbage stride | compiler crash |

The plan would have passed a test with ordinary slices and silently lost `cells%salt`. A `class(*), pointer` dummy,
which would also have demanded `target`, accepts only unlimited polymorphic actuals. One specific for each type and kind
could not cover derived types.

So `kedge_protect` is an interface straight to a C function, which reads the descriptor. That has three costs. The name
arrives as a descriptor too, which needs gfortran 12. The refusal's text lives in the Fortran handle, since the core
never sees the call. And a polymorphic array must be passed inside `select type`.

One gap is left. A derived type with allocatable or pointer components has the same descriptor as a plain one, so it
cannot be refused. It is the same mistake as protecting a C struct that holds pointers.

Fortran has since moved to state by value, and the direct call proved unsafe in gfortran: see state-by-value.md.

## Python

ctypes, not an extension module: no compiler or Python headers are needed at install time, and one file serves every
interpreter version. `ctypes.from_buffer` refuses arrays in Fortran order, which are common beside Fortran models, so
the address comes from `PyObject_GetBuffer`.

Holding a `memoryview` keeps the memory alive, but that turns the commonest NumPy idiom into a wrong answer: after
`u = u + 1`, Kedge would go on saving the old array. The options were a warning in the docs, protecting by name in a
dictionary that is looked up at each checkpoint (it does not work for locals), or noticing. The package notices: if
nothing but Kedge refers to an array or to any of its bases, `checkpoint` and `restore` raise. It applies only where
NumPy owns the memory, because f2py and `as_array` make throwaway wrappers round memory that is alive. It cannot see a
swap of two live arrays, or an old array that something else still holds.

A masked array exports only its data, and would come back with the wrong mask. It is refused.

## Cost

The target was 10% over C, and for files 10% over a write to tmpfs.

The first benchmark compared whole calls. On a busy machine, C against itself came out at 0.84, 0.98 and 1.09 on 256 MiB,
so it could not show 10%. The benchmark now also subtracts the core's own pause from each call, which pairs the two
readings. On large state every binding adds 1% or less.

At 64 KiB the call takes about 0.6 ms, nearly all of it fixed cost, and the target is not firmly met:

- Python was 1.13 and 1.12 times C on the busy machine, and 1.00 to 1.22 on an idle one. The check for a rebound array
  is a third of what it adds: 60-70 µs with it and 34-40 µs without, alternately. It stays, since it prevents a wrong answer.
- Go was also 1.13 and 1.12, then 1.03 to 1.16, though the binding adds only 7-14 µs. The rest is inside the core's
  call, and is not explained.
- Files take over ten times a bare write, because the write is 0.07 ms and the call is not free. On 256 MiB they were
  0.78, 1.02 and 1.12 times the write on the busy machine, and 0.93 to 1.02 on the idle one.
