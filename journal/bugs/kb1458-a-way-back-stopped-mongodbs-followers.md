# KB1458: a way back that replaced a forgotten view stopped MongoDB's followers

A model-run check of the first fixes for 0.6.1 found it. The new set had replaced the view by a collection of its name.

**Cause.** Most likely the leader ignored the view's drop, so its followers still had it.

**Fix.** The mirror creates forgotten views again before it drops them. See [KB1268](kb1268-a-refused-drop-lost-views.md).

**Test.** That bug's test drops a forgotten view. The tester's script was run again, and passed.
