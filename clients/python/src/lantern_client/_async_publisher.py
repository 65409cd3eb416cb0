import asyncio
from datetime import datetime
from threading import RLock
from typing import Self, Unpack

from ._dispatcher import Dispatcher
from ._drafts import RESET, Draft, PublishOptions
from ._orders import revocation
from ._publisher_base import PublisherBase
from ._values import Receipt


class AsyncPublisher(PublisherBase):
    """Publishes in batches, in each topic's order, and retries without storing anything twice.

    It belongs to the event loop that first uses it.
    """

    async def publish(self, topic: str, data: object, **options: Unpack[PublishOptions]) -> Receipt:
        """Returns once the event is durable. Cancelling the call does not withdraw the event.

        After a `LanternError` the event is not stored, unless the code is `outcome_unknown`.
        """
        return await self.submit(topic, data, **options)

    def submit(
        self, topic: str, data: object, **options: Unpack[PublishOptions]
    ) -> asyncio.Future[Receipt]:
        """As `publish`, without waiting. An event that cannot even be queued raises at once."""
        dispatcher = self._running()
        future = dispatcher.loop.create_future()
        draft = Draft(topic, data, options, self._settings.timeout, future)
        dispatcher.add([draft], draft.cost)
        return future

    async def reset(self, topic: str, **options: Unpack[PublishOptions]) -> Receipt:
        """Tells a topic's viewers to reload. It takes the next number, or any higher `seq`."""
        return await self.submit(topic, RESET, **options)

    async def revoke(
        self,
        *,
        sub: str | int | None = None,
        jti: str | int | None = None,
        before: datetime | None = None,
    ) -> None:
        """Voids a user's tokens issued `before` a time, by default now; or one token, by `jti`.

        It returns once every home has stored that. After a `LanternError`, call it again later.
        """
        await self._running().carry_out(revocation(sub, jti, before))

    async def flush(self) -> None:
        """Returns when no event is pending: each has been acknowledged or has failed."""
        if self._dispatcher:
            await self._dispatcher.flush()

    async def aclose(self) -> None:
        """Refuses new events, waits for the pending ones, and closes its connections."""
        self._is_closed = True
        if self._dispatcher:
            await self._dispatcher.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    def _running(self) -> Dispatcher:
        loop = asyncio.get_running_loop()
        self._require_open()
        self._dispatcher = self._dispatcher or Dispatcher(self._settings, loop, RLock())
        if loop is not self._dispatcher.loop:
            raise RuntimeError("this AsyncPublisher belongs to another event loop; use a Publisher")
        return self._dispatcher
