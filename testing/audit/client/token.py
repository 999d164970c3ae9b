"""Client tokens, as docs/configuration.md describes them."""

import base64
import hmac
import json
import time
from pathlib import Path

ACTORS = ("ledger/*", "shared/*", "match/*", "shelf/*", "chest/*", "purse/*", "bag/*", "safe/*")


def encoded(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def secret_in(credentials):
    return (Path(credentials) / "token.key").read_bytes().strip()


def mint(secret, subject, actors=ACTORS, valid_s=86400, algorithm="HS256", **more):
    claims = {"sub": subject, "exp": int(time.time() + valid_s), "actors": list(actors), **more}
    signed = ".".join(encoded(json.dumps(part).encode()) for part in ({"alg": algorithm, "typ": "JWT"}, claims))
    signature = b"" if algorithm == "none" else hmac.digest(secret, signed.encode(), "sha256")
    return f"{signed}.{encoded(signature)}"
