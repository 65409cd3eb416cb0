import ssl
from collections.abc import Mapping, Sequence

from ._addresses import Directory
from ._dispatcher import Dispatcher, Settings
from ._errors import LanternError
from ._tokens import Token


class PublisherBase:
    """What the blocking and the asynchronous publisher share."""

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        token: Token | None = None,
        homes: Mapping[str, Sequence[str]] | None = None,
        timeout: float = 60,
        max_pending_bytes: int = 32 << 20,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        """Connects to nothing until the first event.

        Args:
            addresses: Replicas or their load balancers, in any region. All count as equal.
            token: A JWT, or a function that gives a fresh one. Leave it out if auth is off.
            homes: These homes' events go only to these addresses.
            timeout: The seconds for which an event is retried: up to 240, and below `retention`.
            max_pending_bytes: The most unacknowledged data to hold. Past it comes `queue_full`.
            ssl_context: For a private certificate authority.
        """
        directory = Directory(addresses, homes)
        self._settings = Settings(directory, token, timeout, max_pending_bytes, ssl_context)
        self._dispatcher: Dispatcher | None = None
        self._is_closed = False

    def _require_open(self) -> None:
        if self._is_closed:
            raise LanternError("closed", "this publisher has been closed")
