"""A WebSocket client (RFC 6455) on asyncio, with the bad manners that an audit needs."""

import asyncio
import base64
import json
import os
import ssl
import struct
from urllib.parse import urlsplit

TEXT, BINARY, CLOSE, PING, PONG = 1, 2, 8, 9, 10


def trusting(ca_file):
    """TLS that checks the chain but not the name, since doors are dialled by address."""
    context = ssl.create_default_context(cafile=str(ca_file))
    context.check_hostname = False
    return context


def encode(opcode, payload):
    size = len(payload)
    if size < 126:
        head = struct.pack("!BB", 0x80 | opcode, 0x80 | size)
    elif size < 65536:
        head = struct.pack("!BBH", 0x80 | opcode, 0x80 | 126, size)
    else:
        head = struct.pack("!BBQ", 0x80 | opcode, 0x80 | 127, size)
    key = os.urandom(4)
    mask = (key * (size // 4 + 1))[:size]
    masked = int.from_bytes(payload, "big") ^ int.from_bytes(mask, "big")
    return head + key + masked.to_bytes(size, "big")


class Socket(asyncio.Protocol):
    """One connection. It calls `on_frame(frame, text)` for each message and `on_close(why)` once."""

    def __init__(self, url):
        self.url = url
        self.on_frame = lambda frame, text: None
        self.on_close = lambda why: None
        self.upgraded = asyncio.get_running_loop().create_future()
        self.transport = None
        self.incoming = bytearray()
        self.fragments = b""
        self.held_back = b""

    @classmethod
    async def dial(cls, url, tls):
        parts = urlsplit(url)
        socket = cls(url)
        try:
            await asyncio.get_running_loop().create_connection(
                lambda: socket, parts.hostname, parts.port, ssl=tls if parts.scheme == "wss" else None
            )
            key = base64.b64encode(os.urandom(16)).decode()
            socket.transport.write(
                f"GET / HTTP/1.1\r\nHost: {parts.netloc}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                f"Sec-WebSocket-Key: {key}\r\nSec-WebSocket-Version: 13\r\n\r\n".encode()
            )
            if not await socket.upgraded:
                raise ConnectionError("no upgrade")
        except BaseException:
            socket.abort()
            raise
        return socket

    def send(self, frame, hold_back=0):
        """Sends a JSON frame. Its last `hold_back` bytes wait for the next write, which leaves the door mid-frame."""
        self.write(encode(TEXT, json.dumps(frame, separators=(",", ":")).encode()), hold_back)

    def write(self, data, hold_back=0):
        data = self.held_back + data
        cut = len(data) - hold_back
        self.held_back = data[cut:]
        if cut and not self.transport.is_closing():
            self.transport.write(data[:cut])

    def abort(self):
        """Ends the connection without a goodbye, and hears no more of it."""
        self.on_frame = lambda frame, text: None
        self.on_close = lambda why: None
        if self.transport:
            self.transport.abort()

    def connection_made(self, transport):
        self.transport = transport

    def connection_lost(self, error):
        if not self.upgraded.done():
            self.upgraded.set_result(False)
        self.on_close(repr(error) if error else "closed by the door")

    def data_received(self, data):
        self.incoming += data
        if not self.upgraded.done():
            head, found, rest = self.incoming.partition(b"\r\n\r\n")
            if not found:
                return
            self.incoming = rest
            self.upgraded.set_result(head.startswith(b"HTTP/1.1 101"))
        while frame := self.next_frame():
            self.handle(*frame)

    def next_frame(self):
        incoming = self.incoming
        if len(incoming) < 2:
            return None
        first, size = incoming[0], incoming[1]
        start = {126: 4, 127: 10}.get(size, 2)
        if start > 2:
            size = int.from_bytes(incoming[2:start], "big")
        if len(incoming) < start + size:
            return None
        payload = bytes(incoming[start : start + size])
        del incoming[: start + size]
        return first & 0x80, first & 0x0F, payload

    def handle(self, last, opcode, payload):
        if opcode == PING:
            self.write(encode(PONG, payload))
        elif opcode == CLOSE:
            self.transport.abort()
        elif opcode != PONG:
            self.fragments += payload
            if last:
                text, self.fragments = self.fragments.decode(), b""
                self.on_frame(json.loads(text), text)
