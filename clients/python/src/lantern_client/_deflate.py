"""`permessage-deflate`, with each message inflated only as it is taken.

The `websockets` package would inflate all that one read brings, which no limit of its own bounds.
"""

import zlib
from collections.abc import Sequence

from websockets.extensions import ClientExtensionFactory, Extension
from websockets.frames import Frame, Opcode
from websockets.typing import ExtensionName, ExtensionParameter

_NAME = ExtensionName("permessage-deflate")
_MESSAGE_END = b"\x00\x00\xff\xff"
_MOST_BYTES = 1 << 20


class _AsBytes(Extension):
    """A replica sends only text, so bytes can stand for a message that is still deflated."""

    name = _NAME

    def decode(self, frame: Frame, *, max_size: int | None = None) -> Frame:
        if frame.opcode is not Opcode.TEXT or not frame.rsv1:
            return frame
        return Frame(Opcode.BINARY, frame.data, frame.fin, False, frame.rsv2, frame.rsv3)

    def encode(self, frame: Frame) -> Frame:
        return frame  # Requests are too short to gain.


class Offer(ClientExtensionFactory):
    name = _NAME

    def get_request_params(self) -> list[ExtensionParameter]:
        return [("server_no_context_takeover", None)]

    def process_response_params(
        self, params: Sequence[ExtensionParameter], accepted_extensions: Sequence[Extension]
    ) -> Extension:
        return _AsBytes()


def text_of(message: str | bytes) -> str:
    """Raises `ValueError` unless it is text, or inflates to text of a frame's size."""
    if isinstance(message, str):
        return message
    inflater = zlib.decompressobj(-zlib.MAX_WBITS)
    try:
        data = inflater.decompress(message + _MESSAGE_END, _MOST_BYTES)
    except zlib.error as error:
        raise ValueError(error) from error
    if inflater.unconsumed_tail:
        raise ValueError("it inflates to over 1 MiB")
    return data.decode()
