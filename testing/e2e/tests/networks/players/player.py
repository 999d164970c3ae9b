"""A plain client on OpenSSL and websocket-client. See players.rs for what it must do."""

import itertools
import json
import select
import ssl
import sys

import websocket

BULK_BYTES = 20000


def connect(url, authority, version):
    context = ssl.create_default_context(cafile=authority)
    versions = {"1.2": ssl.TLSVersion.TLSv1_2, "1.3": ssl.TLSVersion.TLSv1_3}
    context.minimum_version = context.maximum_version = versions[version]
    return websocket.create_connection(url, timeout=30, sslopt={"context": context})


def send(socket, **frame):
    socket.send(json.dumps(frame))


def play(socket, number):
    """Plays one round, and returns how often the connection moved in it."""
    send(socket, type="ask", channel=0, name="add", body="x" * BULK_BYTES)
    send(socket, type="tell", channel=1, name="order", body={"Shout": BULK_BYTES})
    moves, awaited = 0, {"answer", "push"}
    while awaited:
        frame = json.loads(socket.recv())
        assert frame["type"] not in ("failed", "closed", "error"), frame
        moves += frame["type"] == "moved"
        if frame["type"] == "answer":
            assert frame["body"] == number, (frame, number)
        elif frame["type"] == "push":
            assert (frame["body"]["number"], len(frame["body"]["text"])) == (number, BULK_BYTES)
        awaited.discard(frame["type"])
    return moves


def main(url, authority, version, token, name):
    socket = connect(url, authority, version)
    send(socket, type="hello", token=token)
    send(socket, type="join", channel=0, actor=f"counter/{name}")
    send(socket, type="join", channel=1, actor=f"puppet/{name}")
    moves = play(socket, 1)
    print("ready", flush=True)
    for number in itertools.count(2):
        is_last = select.select([sys.stdin], [], [], 0)[0]
        moves += play(socket, number)
        if is_last:
            return print(moves)


main(*sys.argv[1:])
