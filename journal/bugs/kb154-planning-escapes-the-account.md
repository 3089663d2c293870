# KB154: planning a long `$in` over many indexes passed 3.5 GiB

**Found by** an independent, model-run check of the fixes to transactions, writes and memory.

**How it showed.** One `$in` of 1.2 million values, with 30 indexes that it could use.

**Cause.** Each candidate made an interval of 128 bytes for every value, and only then replaced a long list by one range. The range was assigned
over the list, which kept its capacity.

**What failed.** The first fix charged each candidate's bounds by their number, which missed that capacity. It also let indexes turn a query into
error 146: bounds on several fields, or of long values, were charged until the request's memory was gone.

**Fix.** A candidate takes room before it makes an interval: at most 32 MB, and an eighth of what the request has left. A list without room gives
the range from its least value to its greatest, which the parser has sorted. Any other condition without room gives no bounds, so a huge `$nin`
costs nothing to plan.

**Test.** `test_a_huge_list_that_every_index_could_serve`, in six shapes, and `MemoryTest.EachIndexsBoundsAreChargedAndALongListBecomesARange`.

**Cost.** Such a query reads more keys. A `$or` of over about 200,000 values gets no bounds at all, where it had one range.
