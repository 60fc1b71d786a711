# Quarters taken for tiles

Script: review/quarters-taken-for-tiles. A model that tested the second round of fixes to watched sets found it.

**How it showed.** A job that writes ocn.YEAR.QUARTER.nc under 'ocn.{time}.*' is ended at New Year.

The bug is open.
