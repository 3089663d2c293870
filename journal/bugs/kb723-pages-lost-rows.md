# KB723: pages of unchanged data lost rows

**Found by** an independent, model-run check.

**How it showed.** Paging by `skip` and `limit` lost up to 22% of the rows, because each page could get another plan, and so another order.

**Fix.** Each query has [one order](../design/one-order.md).

**Test.** `test_pages.py`, and `QueryPropertyTest`.
