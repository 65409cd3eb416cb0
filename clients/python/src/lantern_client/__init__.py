"""Publish and subscribe to Lantern. Start with `Publisher`, `AsyncPublisher` or `Lantern`."""

from ._async_publisher import AsyncPublisher
from ._drafts import PublishOptions
from ._errors import IncompleteError, LanternError, ResetError
from ._feed import FeedSubscription
from ._lantern import Lantern
from ._publisher import Publisher
from ._signing import TokenLimits, make_token
from ._subscription import Subscription
from ._values import Event, FeedEvent, Json, NoValue, Receipt, Reset, Status

__all__ = [
    "AsyncPublisher",
    "Event",
    "FeedEvent",
    "FeedSubscription",
    "IncompleteError",
    "Json",
    "Lantern",
    "LanternError",
    "NoValue",
    "PublishOptions",
    "Publisher",
    "Receipt",
    "Reset",
    "ResetError",
    "Status",
    "Subscription",
    "TokenLimits",
    "make_token",
]
