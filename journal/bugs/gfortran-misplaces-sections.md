# gfortran passes some sections at the wrong address

Script: gfortran-misplaces-sections. A model saved and loaded 50 forms of argument, with gfortran 12.2 and flang 19, at `-O0` and `-O3`. flang was right in all that it compiled. gfortran was wrong in five, with no error:

| Form | What gfortran gets wrong | Right through |
|---|---|---|
| `m%p(2:4)`, after `m%p => cells%salt` in a later program unit | the first address | a `contiguous` dummy |
| Such a pointer, passed on through the program's own assumed-shape dummy | the stride | nothing |
| A `class(*)` pointer to a component, in `select type` | the stride | a `bind(c)` procedure |
| A `character(:)` pointer to substrings | the stride | a `contiguous` dummy |
| A section of a `character(:)` array in a derived type | the first address | nothing |

**Cause.** The caller builds a wrong descriptor. An ordinary procedure with an assumed-shape dummy gets wrong values too.

**What was tried.** Seven kinds of dummy: assumed shape, explicit shape, assumed rank through `bind(c)`, and `target` or `contiguous` on assumed shape and assumed rank. None was right in all five.
`contiguous` mends two, but would copy each array's interior out and back in both runs. `bind(c)` mends one, and [breaks six commoner forms](../state-by-value.md).
A check is not possible either, since each wrong descriptor is the right one for some other section.

**Why it is open.** Only the compiler can mend it. The manual names the forms to avoid. gfortran 16.2 gives the same wrong values in the script's two forms. The other three were tried only with 12.2.
