"""The object store: SeaweedFS, a real S3 server, on a machine of its own."""

import hashlib
import hmac
import http.client
import os
import random
import re
import time
from contextlib import closing
from pathlib import Path
from urllib.parse import quote

PORT, BUCKET, KEY_ID, REGION = 7333, "audit", "audit", "us-east-1"
PARTS = ("s3", "filer", "volume", "master")


class Store:
    def __init__(self, program, address, secret_file):
        self.program, self.address, self.secret_file = program, address, secret_file
        self.secret = secret_file.read_text().strip()
        # Its parts talk through files in /tmp that are named after these ports, so no other server may have them.
        self.grpc_ports = dict(zip(PARTS, range(4 * random.SystemRandom().randrange(300, 1000), 4000)))

    def command(self, data_dir):
        data_dir.mkdir(exist_ok=True)
        return [
            *("env", f"--chdir={data_dir}", "GOMAXPROCS=4", f"AWS_ACCESS_KEY_ID={KEY_ID}", f"AWS_SECRET_ACCESS_KEY={self.secret}"),
            *(self.program, "-logtostderr", "server", "-s3", "-dir=.", f"-ip={self.address}"),
            *("-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=1000"),
            *("-s3.port.iceberg=0", "-s3.port.lance=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"),
            *(f"-{part}.port={PORT + nth}" for nth, part in enumerate(PARTS)),
            *(f"-{part}.port.grpc={port}" for part, port in self.grpc_ports.items()),
        ]

    def url(self):
        return f"s3://{BUCKET}/snapshots"

    def settings(self):
        return [
            f'snapshots.endpoint = "http://{self.address}:{PORT}"',
            f'snapshots.region = "{REGION}"',
            f'snapshots.access_key_id = "{KEY_ID}"',
            f'snapshots.secret_access_key_file = "{self.secret_file}"',
        ]

    def call(self, method, path, query="", body=b""):
        """A request with AWS's signature of version 4. Returns the answer's body, or None if it failed."""
        now, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers = {"host": f"{self.address}:{PORT}", "x-amz-content-sha256": digest, "x-amz-date": now}
        names, scope = ";".join(headers), [now[:8], REGION, "s3", "aws4_request"]
        request = "\n".join([method, path, query, *(f"{name}:{value}" for name, value in headers.items()), "", names, digest])
        key = f"AWS4{self.secret}".encode()
        for part in (*scope, "\n".join(["AWS4-HMAC-SHA256", now, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()])):
            key = hmac.digest(key, part.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={KEY_ID}/{'/'.join(scope)}, SignedHeaders={names}, Signature={key.hex()}"
        try:
            with closing(http.client.HTTPConnection(self.address, PORT, timeout=5)) as server:
                server.request(method, f"{path}?{query}", body, headers)
                response = server.getresponse()
                return response.read() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None

    def serves(self):
        """The first write also makes the bucket."""
        path, body = f"/{BUCKET}/probe", os.urandom(4096)
        return self.call("PUT", path, body=body) is not None and self.call("GET", path) == body

    def objects(self):
        """The size of each of the cluster's objects."""
        sizes, after = {}, ""
        while page := self.call("GET", f"/{BUCKET}", f"list-type=2&prefix=snapshots%2F&start-after={quote(after, safe='')}"):
            for after, size in re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", page.decode()):
                sizes[after] = int(size)
            if b"<IsTruncated>true" not in page:
                break
        return sizes

    def clean_up(self):
        for part, port in self.grpc_ports.items():
            Path(f"/tmp/seaweedfs-{part}-grpc-{port}.sock").unlink(missing_ok=True)
