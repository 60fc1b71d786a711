# {time} took in a tile's number

Script: time-eats-tile. A model that tested the launcher found it.

**How it showed.** With `ocn.{time}.*`, each of four tiles counted as a set, so every checkpoint held one.

**Cause.** {time} matches every number that follows, since dates have many forms.

**Fix.** The job is ended, with a pattern to use, when the last number counts up by one and cannot be the date's own. Refusing every name that splits
in two ways was rejected: `r.0.5.u` does, and worked. It would also miss WRF's split files, whose pattern needs no wildcard. For a plain decimal,
tiles show by coming within 100 ms, or by beginning again before they reach a 9.

**Test.** The script and `TestTilesAreToldFromTimes`.

**Cost.** Labels such as `2030-01-01_0001` and `_0002`, a minute apart, are refused. Tiles whose numbers are not consecutive go unnoticed.
