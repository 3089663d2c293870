"""Background traffic for a test."""

import threading
from concurrent.futures import ThreadPoolExecutor


class Hammer:
    """Repeats `work` on a few threads while the block runs, and counts the calls."""

    def __init__(self, work, threads=4):
        self.work, self.threads = work, threads
        self.stop, self.pool = threading.Event(), ThreadPoolExecutor(threads)

    def repeat(self):
        calls = 0
        while not self.stop.is_set():
            self.work()
            calls += 1
        return calls

    def __enter__(self):
        self.runs = [self.pool.submit(self.repeat) for _ in range(self.threads)]
        return self

    def __exit__(self, *_):
        self.stop.set()
        self.calls = sum(run.result() for run in self.runs)
