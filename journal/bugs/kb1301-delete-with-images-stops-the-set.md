# KB1301: a delete with images stopped a nearly full set

**Found by** an independent, model-run check.

**How it showed.** A `deleteMany` of 170 MiB used up the reserve on every member. No delete or drop worked afterwards.

**Cause.** Every delete passed as small, but images put each old document in the log and in the stored pieces.

**Fix.** Deletes are checked for [room by bytes](../design/room-by-bytes.md). Images and the stored reply of `findOneAndDelete` must also leave the room to rewrite a
table. A batch or a job that is refused goes on in smaller entries.

**Test.** `test_a_delete_whose_images_do_not_fit_is_refused_and_a_smaller_one_runs` in `tests/e2e/disks/test_large_writes_on_small_disks.py`, and `DiskRoomTest`.

**Cost.** On nearly full disks, a large delete can get error 14031 and must be split.
