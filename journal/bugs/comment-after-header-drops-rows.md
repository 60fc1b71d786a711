# A comment after a table's header dropped its rows

Script: `test/e2e/topology/comment-after-header-drops-rows.sh`. A model found it in an independent trial of the fixes after 0.7.0.

**How it showed.** With `node,rack,row # from facilities`, a saved checkpoint was lost with one row. It was never released.

**Cause.** The new reader kept the comment in the last heading, which then matched nothing and was passed over.

**Fix.** A heading that goes on after a number sign is refused.
