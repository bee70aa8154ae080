"""A readers-writer lock, which the standard library lacks."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager


class ReadWriteLock:
    """Supports one writer, which has priority over new readers."""

    def __init__(self) -> None:
        self.condition = threading.Condition()
        self.reader_count = 0
        self.has_writer = False

    @contextmanager
    def lock_shared(self) -> Iterator[None]:
        with self.condition:
            self.condition.wait_for(lambda: not self.has_writer)
            self.reader_count += 1
        try:
            yield
        finally:
            with self.condition:
                self.reader_count -= 1
                self.condition.notify_all()

    @contextmanager
    def lock_exclusive(self) -> Iterator[None]:
        with self.condition:
            self.has_writer = True
            self.condition.wait_for(lambda: not self.reader_count)
        try:
            yield
        finally:
            with self.condition:
                self.has_writer = False
                self.condition.notify_all()
