# The fourth blow-up got no pin

Script: nan-fourth. A model that tested the known limits found it.

**How it showed.** Three diagnostics each gained a harmless NaN. When the main array then blew up, there was no warning, and its last clean checkpoint was deleted.

**Cause.** Three lasting warnings filled every place, and a later gain was folded into the third.

**Fix.** There are five places, and the newest gain always gets one. The first three keep their pins as before. Of the later two, the one with the smaller share of NaNs gives way.
A single extra place for the newest would not do, since a harmless NaN after the real blow-up would release its pin.

**Tests.** `TestABlowUpAmongHarmlessNaNsKeepsItsPin`, and the script, which fails on 0.3.0. `TestRegionsThatGainLongApartPinOnlyAFew` demanded that 17 arrays
go without a pin of their own; it now names the region of each of the five. **Cost.** Up to two more pins.
