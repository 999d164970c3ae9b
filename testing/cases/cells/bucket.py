"""A bucket in memory, on the bridge. `Bucket.fault` sees each request first, and returns True if it
has answered it."""

import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlparse

from common import DIR
from rig import Cluster

stored = {}
links = set()


class Bucket(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    fault, ends_with_empty_token = lambda self, kind: False, False
    range_status, keeps_versions = 206, False

    def setup(self):
        super().setup()
        links.add(self.connection)

    def finish(self):
        links.discard(self.connection)
        super().finish()

    def log_message(self, *_):
        pass

    def key(self):
        return unquote(urlparse(self.path).path).removeprefix("/bucket").lstrip("/")

    def query(self, name):
        return parse_qs(urlparse(self.path).query).get(name, [""])[0]

    def body(self):
        return self.rfile.read(int(self.headers["Content-Length"]))

    def answer(self, code, body=b"", **headers):
        self.send_response(code)
        for name, value in ({"Content_Length": len(body)} | headers).items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))
        return True

    def error(self, status, code):
        return self.answer(
            status,
            f'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>{code}</Code></Error>'.encode(),
        )

    def do_PUT(self):
        if len(body := self.body()) == int(self.headers["Content-Length"]) and not self.fault(
            "put"
        ):
            stored[self.key()] = body
            self.answer(
                200, ETag='"1"', **({"x_amz_version_id": "1"} if self.keeps_versions else {})
            )

    def do_POST(self):
        keys = re.findall("<Key>(.*?)</Key>", self.body().decode())
        if self.fault("delete"):
            return
        for key in keys:
            stored.pop(key, None)
        self.answer(
            200,
            f"<DeleteResult>{''.join(f'<Deleted><Key>{key}</Key></Deleted>' for key in keys)}</DeleteResult>".encode(),
        )

    def listing(self):
        prefix, after = self.query("prefix"), self.query("continuation-token")
        found = [
            (key, len(data))
            for key, data in sorted(stored.copy().items())
            if key.startswith(prefix) and key > after
        ]
        rows = "".join(
            f"<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>2021-01-01T00:00:00Z</LastModified></Contents>"
            for key, size in found[:1000]
        )
        has_more = len(found) > 1000
        token = (
            f"<NextContinuationToken>{found[999][0]}</NextContinuationToken>"
            if has_more
            else "<NextContinuationToken/>" * bool(after and self.ends_with_empty_token)
        )
        self.answer(
            200,
            f"<ListBucketResult><IsTruncated>{str(has_more).lower()}</IsTruncated>{token}{rows}</ListBucketResult>".encode(),
        )

    def do_GET(self):
        if self.fault("get" if self.key() else "list"):
            return
        if not self.key():
            return self.listing()
        if (data := stored.get(self.key())) is None:
            return self.error(404, "NoSuchKey")
        if not (span := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers["Range"] or "")):
            return self.answer(200, data)
        first, last = int(span[1]), min(int(span[2]), len(data) - 1)
        span = f"bytes {first}-{last}/{len(data)}"
        self.answer(self.range_status, data[first : last + 1], Content_Range=span)

    do_HEAD = do_GET


ThreadingHTTPServer.request_queue_size = 500
ThreadingHTTPServer.handle_error = lambda *_: None
threading.Thread(
    target=ThreadingHTTPServer(("10.77.0.1", 9000), Bucket).serve_forever, daemon=True
).start()
Path(f"{DIR}/secret").write_text("secret")
BUCKET = (
    'snapshots.endpoint="http://10.77.0.1:9000"\nsnapshots.region="here"\n'
    'snapshots.access_key_id="key"\nsnapshots.secret_access_key_file="secret"\n'
)


def on_bucket(count, extra=""):
    return Cluster(count, BUCKET + extra, url="s3://bucket/game")


def with_a_copy(reads_take=0):
    """Returns the bucket's objects, a copy's, and the addresses that are led to the copy."""
    global stored
    real, copy, on_copy, request = {}, {}, set(), threading.local()

    class Either:
        def chosen(self):
            return copy if request.ip in on_copy else real

        def __getattr__(self, name):
            return getattr(self.chosen(), name)

        def __setitem__(self, key, value):
            self.chosen()[key] = value

    def fault(self, kind):
        request.ip = self.client_address[0]
        time.sleep(reads_take * (kind == "get"))

    stored, Bucket.fault = Either(), fault
    return real, copy, on_copy
