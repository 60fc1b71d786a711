# A program that was changed to empty its output lost the saved rows

Script: `changed-to-empty-output.sh`. A model found it in a review.

**How it showed.** In mid-job, a model gained a start-up routine that empties its output. It was resumed without `kedge run`. The restore failed, and the rows were gone.

**Cause.** Only a job whose earlier run had found another file at the name kept a spare copy.

**Fix.** [Every output has a spare](../outputs-by-rule.md#always-a-spare).
