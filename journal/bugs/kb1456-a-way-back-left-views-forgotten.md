# KB1456: a way back left MongoDB's forgotten views empty

A model-run check of the first fixes for 0.6.1 found it. It passed, and the views gave no rows.

**Cause.** The first fix of KB1268 took a view that MongoDB only stores for one that the target serves.

**Fix.** The mirror creates such views again. See [KB1268](kb1268-a-refused-drop-lost-views.md).

**Test.** That bug's test also goes back.
