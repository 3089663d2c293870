"""Background traffic for a test."""

import threading
from concurrent.futures import ThreadPoolExecutor


class Hammer:
    """Repeats `work` on a few threads while the block runs, and counts the calls."""

    def __init__(self, work):
        self.work, self.stop, self.pool = work, threading.Event(), ThreadPoolExecutor(4)

    def repeat(self):
        calls = 0
        while not self.stop.is_set():
            self.work()
            calls += 1
        return calls

    def __enter__(self):
        self.runs = [self.pool.submit(self.repeat) for _ in range(4)]
        return self

    def __exit__(self, *_):
        self.stop.set()
        self.calls = sum(run.result() for run in self.runs)
