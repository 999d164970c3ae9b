"""Episodes with a client or a stranger who says what isn't so. The load's clients are the bystanders."""

import asyncio
import contextlib
import os
import socket as sockets
import subprocess
import tempfile
import time
from pathlib import Path

from ..client import websocket
from ..cluster.machine import PEER_PORT
from .attacks import fresh
from .probes import NOTE, Prober
from .stage import LOST_FOR_S, NO_NODE_LOST_S

# Together they hold more than a node's pool of input.
LIARS, LARGE_BYTES = 10, 900_000
# A door asks its pool before it reads a message of this size.
UPLOAD_BYTES = 30_000


def padded(kind, size):
    return {"type": kind, "name": "note", "body": {**NOTE, "filler": "x" * size}}


async def resumed(prober, node, first_hello, second_hello, actor, ack=0):
    """Joins on one connection, and resumes that channel on another."""
    until = await prober.open(first_hello, {"type": "join", "actor": actor, "subscribe": False}, node=node)
    binding = (await until("joined"))["binding"]
    prober.sockets[-1].abort()
    return await prober.open(second_hello, {"type": "resume", "actor": actor, "binding": binding, "ack": ack, "received": 0}, node=node)


def false_ack(stage):
    """Players resume with an `ack` that their actors never gave, and send megabytes after it. Others must still be able to upload."""
    prober, node = Prober(stage), stage.nodes[0]

    async def attack():
        for index in range(LIARS):
            name = fresh(stage, f"liar{index}")
            await resumed(prober, node, *(prober.hello(name, session=name, epoch=epoch) for epoch in (1, 2)), f"ledger/{name}", ack=1000)
            for size in (LARGE_BYTES, LARGE_BYTES, LARGE_BYTES, UPLOAD_BYTES):
                prober.sockets[-1].send(padded("tell", size))
            await asyncio.sleep(0.5)
        await asyncio.sleep(LOST_FOR_S)
        join = {"type": "join", "actor": "ledger/probed", "subscribe": False}
        until = await prober.open(prober.hello(), join, padded("ask", UPLOAD_BYTES), node=node)
        got = await until("answer", "failed", "closed", "error", patience_s=NO_NODE_LOST_S)
        prober.judge("bad_input", "an honest upload after false acks", got["type"] == "answer", got)

    prober.run(attack())


def borrowed_rights(stage):
    """A session that a backend's token opened is resumed with a player's token of the same subject."""
    prober, name, grant = Prober(stage), fresh(stage, "staff"), {"type": "ask", "name": "grant"}
    chest = f"chest/{name}"

    async def attack():
        await prober.expect("access", "a backend's grant", [prober.hello(backend=True), {"type": "join", "actor": chest}, grant], "answer")
        for way in ("resume", "join"):
            session = os.urandom(4).hex()
            hellos = prober.hello(name, backend=True, session=session, epoch=1), prober.hello(name, session=session, epoch=2)
            if way == "resume":
                until = await resumed(prober, None, *hellos, chest)
            else:
                for hello in hellos:
                    until = await prober.open(hello, {"type": "join", "actor": chest})
                    first = await until("joined", "closed", "error")
                if first["type"] in ("closed", "error"):
                    continue
            prober.sockets[-1].send({**grant, "seq": 1})
            got = await until("answer", "failed", "closed", "error")
            prober.judge("access", f"a player's grant after a {way}", got["type"] in ("failed", "closed", "error"), got)

    prober.run(attack())


def forge_chain(folder):
    """Eight authorities have one name and are issued by it, so each order of them is a path for a verifier to try."""
    (folder / "empty.cnf").write_text("[req]\ndistinguished_name=name\n[name]\n")

    def certificate(name, key, is_authority=True):
        extensions = [f"basicConstraints=critical,CA:{str(is_authority).upper()}", "subjectKeyIdentifier=none", "authorityKeyIdentifier=none"]
        command = ["openssl", "req", "-config", folder / "empty.cnf", "-x509", "-newkey", "ed25519", "-nodes", "-set_serial", "1"]
        command += ["-keyout", folder / key, "-subj", f"/CN={name}", *(word for it in extensions for word in ("-addext", it))]
        return subprocess.run(command, check=True, capture_output=True).stdout

    chain = certificate("a", "own.key", is_authority=False) + b"".join(certificate("a", "spare.key") for _ in range(8))
    (folder / "chain.pem").write_bytes(chain + 250 * certificate("z", "spare.key"))
    return folder / "chain.pem", folder / "own.key"


def forged_chain(stage):
    """A stranger shows the peers' port a chain of certificates that is costly to refuse."""
    cluster, node = stage.cluster, stage.nodes[0]
    tls = websocket.trusting(cluster.credentials / "ca.pem")
    with tempfile.TemporaryDirectory() as folder:
        tls.load_cert_chain(*forge_chain(Path(folder)))
    stage.harm(f"show {node} a forged chain")
    since = time.time()
    with contextlib.suppress(OSError), tls.wrap_socket(sockets.create_connection((cluster.addresses[node], PEER_PORT), 20)) as peer:
        peer.recv(1)
    took = time.time() - since
    stage.say(f"refused after {took:.2f} s")
    Prober(stage).judge("access", "the time to refuse a forged chain", took < 1, took)
    stage.sleep(LOST_FOR_S)


CATALOGUE = {f"forgery:{episode.__name__}": episode for episode in (borrowed_rights, forged_chain, false_ack)}
