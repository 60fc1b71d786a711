# Testing the manual on a newcomer

The README and docs/ had grown to 19,850 words, each change adding its own sentence. To learn what that did to a reader,
a model that had seen no code answered ten questions from the manual alone. The answers were then checked against the code.
This is one reader, and the same one rewrote the pages, so the new text has not had a fresh test.

| Question | The answer from the manual | What was mended |
|---|---|---|
| Saved and durable | Right, but only the promises defined them, and other pages used them first. | The integration guide opens with both, and what each survives. |
| A call while the last checkpoint is being saved | Unsure. Three pages gave 0.4 s, 0.5 s and 8.5 s, and none said what becomes of the earlier save. | It has a section. The earlier save goes on; the call gets a second buffer or is skipped. The 0.4 s is an inner wait within the 0.5 s, and the 8.5 s was a fault measured earlier. |
| Exit statuses 0 and 70 | Right, though two tables disagreed about 70. | One table is gone, and `kedge exit-status` names all three causes. |
| Passed over | Unsure whether a rollback can take such a checkpoint. It can, while it is kept and whole. | The term also stood for half-written sets and ignored keys. It now has one meaning. |
| Memory and disk for 40 GB | Right, but unsure whether that includes the ranks' own state. It does not. | A table works the example out, and says where the factor of eight comes from. |
| A disk that hangs | Right, from four pages. | It has one section. |
| A NetCDF history | Right for a program that can be changed, and no answer for a watched one. | A watched program should begin a new file at each set. |
| The beat and a wrong clock | Right for the beat, unsure about the rest. | Leases and certificates compare no clocks. A first draft said that retention does not either, which `Coordinator.complete` disproved: at a change of leader it uses the wall clock. |
| Proving a restart | Right. | Nothing. |
| What Kedge costs | Unsure. No figure was marked as replayed, and the commands for several no longer existed. | The figures are rewritten separately. |

About fifty sentences had to be read twice. Most packed an exception into the sentence of its rule, such as "If three in
a row are so, the third is saved".

## What was cut

- Tables of commands, flags, calls, options and exit statuses, which `--help` and `kedge.h` give.
- Second tellings: two pages had a section called "A program that cannot be changed".
- Details that an error message gives when they matter, and the map of packages.
- The four recipes for watched programs, about 330 words. These moved to `examples/watch/`, where they can be copied and submitted.

The first pass came to 14,000 words, well under the aim of 16,000. Comparing it with the old text showed why: it had
dropped limits and reasons along with the repetition, such as the rule for sea ice and what `--wire plain` gives up. Those
went back in, and so did the metrics, whose names no `--help` gives. The byte-level formats were left as they were.

## A second pass, after state by value

Many changes had each edited only their own lines, and the manual had grown to 25,000 words. A model read all of it against `--help` and parts of the code.
It then followed the README and the pages for Fortran, Python and `--watch` as an ordinary user, each through a rehearsal.

Searching the source for each flag, variable and call that the manual names found nothing stale. The errors were in facts that had two homes, of which a change had mended one:

- The bundle's page derived a directory's name from the bundle's ID, and the format's page from its position. A real store showed that the second is right.
- Promise 8 knew `--delete` as the only way to lose one's own files, though `--prune` had come.
- One page still counted the thread that told of pins. Another had all pins wait for the store, which a pinned call no longer does.
- A sick disk was described on four pages.

Those with several homes now have one, or a link. A search for the names that the code creates found over a dozen that the format's page lacked.
The Fortran sketch never closed Kedge, for which `kedge run` exits with 70.

Removing repetition saved only a few hundred words, and the missing names took most of them back. Nearly all that is left is a limit, a reason, a format or a figure.
To reach 16,000 words, the product needs fewer rules, or the formats and figures need another home.
