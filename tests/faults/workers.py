"""Threads that repeat a step until they are stopped. An exception in any of them fails the run."""

import threading
import time
import traceback

PATIENCE = 300  # Seconds for anything that must happen. Only a stuck set needs this long.


class Workers:
    def __init__(self, failures):
        self.stopping = threading.Event()
        self._failures = failures
        self._threads = []

    def repeat(self, step, rest):
        def run():
            try:
                while not self.stopping.wait(rest):
                    step()
            except Exception:
                self._failures.append(traceback.format_exc())

        self._threads.append(threading.Thread(target=run, daemon=True))
        self._threads[-1].start()

    def stop(self):
        """Lets every thread finish its step."""
        self.stopping.set()
        deadline = time.monotonic() + 2 * PATIENCE
        while any(thread.is_alive() for thread in self._threads):
            assert not self._failures, self._failures[0]
            assert time.monotonic() < deadline, "a step of the workload never ended"
            time.sleep(0.1)
