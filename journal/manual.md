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
