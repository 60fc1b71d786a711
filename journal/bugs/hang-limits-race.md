# Two limits for a hang went by different clocks

Tests: `TestAHungRunIsRelaunched`, which failed now and then, and `TestTheShorterLimitNamesAHangHoweverLateTheAdviceIsDated`. A model found the cause by reading.

**How it showed.** With `--hang-after 3s` and a rank stopped by a signal, the hang was put down to the 4 s limit for stopped processes in 2 of 16 rounds under load.

**Cause.** An agent learns of `kedge_advise` from a flag that it reads for its reports, so the last advice can be dated 2 s late. `--hang-after` counted from that date, and the other limit from the last call of any other kind.

**Fix.** Both now count from the same moment, and `--hang-after` is tested first, so the shorter always comes first. The test is unchanged. In 16 rounds on a busy machine the verdict came after 3.1 to 4.9 s, and named `--hang-after` each time.

The first draft let advice put the second limit off for ever. Ranks that are not coupled go on asking beside a stopped one, which would then never be relaunched. So advice puts it off to 12 s at most.

A time in the ticket, in place of the flag, would date the advice exactly. It was not built: it changes the library, and the two limits would still race whenever one look of `kedge run` came a second late.

**Cost.** A stopped rank is noticed up to 2 s later in a program that asks for advice.
