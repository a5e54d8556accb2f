# A schedule or filter that 0.3.0 can't read was accepted before an upgrade was finished

**Found by:** A model testing the upgrade found the schedule. The model that fixed it found the others by comparing both releases'
parsers.

**Showed:** A schedule with `L-22` was confirmed during an upgrade, and never ran after a rollback.

**Cause:** Control accepted whatever its own release reads. 0.3.0 skips an expression with `L-22` or a year over 5000, and takes a
filter's dotted name literally, so that it drops every message.

**Fix:** Until cluster version 11, these are refused: `L-N`, years that `croner` reads otherwise than we do, and dotted names in
filters.

**Test:** It went with the refusals in 0.5.0, which never runs beside 0.3.0.

**Cost:** They have to wait for `upgrade finish`.
