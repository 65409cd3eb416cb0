"""Reads a frame, and keeps the exact text of its data."""

import json
import re
from decimal import Decimal
from typing import Any

Frame = dict[str, Any]
"""A frame's members. If it has `data`, the text of that is under `DATA_TEXT`."""
DATA_TEXT = '"data"'

_USUAL_EVENT = re.compile(r'\{"type":"event","topic":"([^"\\]*)","seq":(\d+),"data":').match
_NAME = re.compile(r'\s*[{,]\s*"((?:[^"\\]|\\.)*)"\s*:\s*').match
_decode = json.JSONDecoder().raw_decode
_decode_long_numbers = json.JSONDecoder(parse_int=Decimal).raw_decode


def read_frame(text: str) -> Frame:
    """Raises `ValueError` unless the text is a JSON object."""
    frame: Frame = {}
    at = 0
    if start := _USUAL_EVENT(text):
        data, at = _value(text, start.end())
        frame = {"type": "event", "topic": start[1], "seq": int(start[2]), "data": data}
        frame[DATA_TEXT] = text[start.end() : at]
        if text[at:] == "}":
            return frame
    while name := _NAME(text, at):
        frame[name[1]], at = _value(text, name.end())
        if name[1] == "data":
            frame[DATA_TEXT] = text[name.end() : at]
    if text[at:].strip() != "}":
        raise ValueError("it is not a JSON object")
    return frame


def _value(text: str, at: int) -> tuple[Any, int]:
    try:
        return _decode(text, at)
    except ValueError:
        # Python refuses integers of over 4,300 digits, and one such event would stop its topic.
        # A `Decimal` holds it, and is made in linear time.
        return _decode_long_numbers(text, at)
