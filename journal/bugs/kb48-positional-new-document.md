# KB48: `findAndModify` with a positional projection and `new: true` returned another element

**Found by** an independent, model-run check of the clients.

**How it showed.** It paid the first open line and returned the second. With one open line it paid it and then failed with 51246.

**Cause.** The projection finds `$` by running the filter on the document that it is given, which here was the new one.

**Fix.** The pair is refused before the write with error 2, as in MongoDB.

**Test.** `test_a_positional_projection_of_the_new_document_is_refused_before_the_write`.

**Cost.** A program that used the pair gets an error. It can project with `$elemMatch` instead.
