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
A check was thought impossible, since each wrong descriptor is the right one for some other section. That holds for C's descriptor. gfortran's own has one more field, the span, which is the unit of its strides.

**The raw descriptors.** These reached an assumed-rank dummy. A record has 24 bytes, and a substring has 2 of its string's 4.

| Argument | Error of the first address | Element | Span, 12.2 | Span, 16.2 |
|---|---|---|---|---|
| `cells%salt`, which is copied | 0 | 8 | 8 | 8 |
| `m%p` | 0 | 8 | 24 | 24 |
| `m%p(2:4)` | -16 | 8 | 24 | 24 |
| `m%p` through the program's dummy | 0 | 8 | 8 | 8 |
| the `class(*)` pointer | 0 | 8 | 8 | 24 |
| the pointer to substrings | 0 | 2 | 2 | 4 |
| `m%tags(2:4)` | -2 | 2 | 2 | 2 |

`m%tags(2:4)` equals `m%tags(1:3)` in every field, and in its hidden length, because the compiler indexes an array of empty strings.

**The fix.**

- A span of more than one element is refused. That includes the whole `m%p`, which was right, since nothing tells it from a section. No repair is possible without the section's first index.
- Arrays of text go through `kedge_texts`, whose dummy is allocatable under gfortran, so the language itself rules out sections and pointers. `kedge_field` refuses them, and names that call. What is stored has not changed, and fortran-loads-release-4 loads such an array.
- In the program's own dummy, and in `select type`, the program's `a(2)` is already wrong. Kedge saves and loads just what the program reads there.

**Tried for text, and dropped.** gfortran compiles no section or pointer for a `volatile` assumed-rank dummy, which would have spared fixed arrays their copy. But that is a quirk, and not the standard's rule,
and 12.2 still misplaced a pointer to substrings under an `associate` name. With `contiguous` as well, that stayed wrong and a pointer component broke.
A `character(:), allocatable` dummy led programs into other faults of the compiler: 12.2 crashes on `copy = cells%tag` for such a copy. It also gets `copy = m%tags(2:4)` wrong, so the advice is to copy the whole array.

**A sixth form.** The new test found that `a = reshape(...)`, `cshift`, `matmul` or `pack` leaves the span unset if it allocates `a`. gfortran 12 passes the element's length anyway. 16.2 passes the 0 on, and Kedge saved wrong values.
A span of less than one element is now set to one. If the unset span happens to be more, the field is refused, and an `allocate` statement mends that.

**Closed.** test/bindings/testdata/forms.F90 has 78 forms, written anew since the 50 were not kept. Each is exact or refused with gfortran 12 to 16 and flang 19, at `-O0` and `-O3`. gfortran 12 and 13 crash on three forms of `z%re` and `z%im`.
