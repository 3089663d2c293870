# KB732: on busy cores, a killed member's connections stayed open for seconds

**Found by** an independent, model-run measurement of failovers.

**Cause.** Sockets close when a process's last thread has ended, and a killed thread must still run to end. A job's workers are in the idle class.
Beside two busy loops on two cores, a connection closed 2 to 7 ms after the kill without a job, and 580 to 840 ms after it in five runs of six with one.

**Fix.** Each member has a small child process, `uw-sentinel`. When the member's main thread ends, it moves the other threads to the usual class.
The same six runs then took 3 to 8 ms.

**Not chosen.** A child that shares the descriptors could shut the sockets itself. But it would also hold the directory's lock and the port for a
moment after the member's end, and a quick restart could fail.

**Test.** `test_threads_in_the_idle_class_do_not_keep_connections_open`.

**What remains.** The kernel frees a process's memory before it closes its sockets, so a large cache still delays that. A kill of the whole process
group or control group takes the sentinel too.
