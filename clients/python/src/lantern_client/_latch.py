import threading


class Latch:
    """A wait for the sending thread that is safe in a signal handler.

    The handler's own thread may be holding the lock that the sending thread needs. A condition on
    that lock lets it go altogether for the length of the wait.
    """

    def __init__(self, lock: "threading.RLock") -> None:
        self._condition = threading.Condition(lock)
        self._is_open = False

    def open(self) -> None:
        with self._condition:
            self._is_open = True
            self._condition.notify()

    def wait(self) -> None:
        with self._condition:
            # A handler that waits between this check and its wait can make it miss the notice.
            while not self._is_open:
                self._condition.wait(timeout=1)
