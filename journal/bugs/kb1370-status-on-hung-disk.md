# KB1370: one hung disk hung `status`, probes and other clients

**Found by** an independent, model-run check of 0.6.0.

**How it showed.** With one member's reads hanging, `status`, `fleet status` and `index create` never ended. A scrape silenced `/healthz`, and writers that
shared a network thread with a listing waited for ever.

**Cause.** `listJobs`, `controlJob` and `/metrics` read stored records on a network thread or the only HTTP thread. The command line had no deadline.

**Fix.** The two commands read from memory, or else in a pool of their own, and fail with error 262 after 5 s. A listing without the stored jobs was
rejected, since a client would take a missing statement for one that never ran. The command line counts such a member as unreachable, and gives up on any
status request to one member after 20 s. `/metrics` leaves out the gauges of jobs and the archive after 2 s.

**Test.** `tests/e2e/disks/test_status_on_hung_disk.py`.

**Cost.** Members are still asked in turn, so each hung one adds up to 5 s to a listing.
