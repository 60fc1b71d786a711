# keep-preview-changes-rule

Script: `tools/keep-preview-changes-rule`. A model that tested the operator's tools found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: promise. Rank: 3.
- Promise: O3, P8b, and `kedge keep --help` ("Without --yes ... changes nothing").
- For users: `kedge keep RULE` without `--yes` does shorten the rule if nothing would be deleted at that moment, so a preview costs later checkpoints.
- How it showed: rule `2,100steps:5` with steps 100 and 110; `kedge keep 2` answers "The store keeps 2."; the next allocation deletes step 100. Unlike control/keep-deletes-without-yes, it needs no slow store.
- Cause: internal/control/catalog/retain.go `replaceRule` asks for a yes only if `len(steps) > 0`.
- Fix: also ask for it when `!rule.Covers(c.Rule())`.
