# Restoring to a time after the clocks went back

A stamp is both an order that never falls and a time of day. When a majority's clocks go back, the stamps stand still, and a restore that ends at the first stamp past its time can end far too early (KB1321).

| Option | Why not |
|---|---|
| Mark such stamps as late | The restore ends at the jump, before any marked entry. No base could be taken meanwhile |
| Refuse every time that the setback spans | A jump of a month forbids a month of restores, and one moment in 1970 forbids the whole archive |
| Always take the last place where the clock passed the time | Clocks that were right, and are then set back wrongly, would spoil restores that were right |
| A file in the archive for each setback | It needs a new format, and a restore would be wrong in silence if that file were lost |

The leader now writes the clocks' time into a field that every entry has and only catalog changes used. It keeps ticking, and logs a tick before each catalog change. The archiver ends a slice where a setback begins and ends, so a setback
is always in slices that have their predecessor's time. A restore reads only those to rule one out. If one spans its time, it lists the places where the clock passed that time. A place where the clock showed the time beats one where it
jumped over it, and two of a kind are refused. A step counts as a jump only on the proofs that KB1480 and KB1521 added. Pruning counts no step between slices for more than 5 s.

Release 0.6.0 recorded no true times. In its log a setback shows as a stamp that stands through three slices, and a time that the stamps had jumped over is then refused. A time that the wrong clocks did show cannot be told from a true one.

No format changed. A restore fails if one of those later slices is damaged, until it is deleted or put back.
