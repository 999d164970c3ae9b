"""A stand-in for metrics-server, which reports whatever load the test sets."""

import json
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .control_plane import Object, api
from .machines import OUTSIDE, SCRATCH

GROUP, VERSION, PORT = "metrics.k8s.io", "v1beta1", 4443


class Metrics(BaseHTTPRequestHandler):
    """`cpu` is what each pod seems to use."""

    cpu = "1"

    def do_GET(self) -> None:
        answer: Object = {"kind": "APIResourceList", "groupVersion": f"{GROUP}/{VERSION}"}
        answer["resources"] = [
            {"name": "pods", "kind": "PodMetrics", "namespaced": True, "verbs": ["list"]}
        ]
        if "/pods" in self.path:
            pods = api(self.path.removeprefix(f"/apis/{GROUP}/{VERSION}/"))["items"]
            answer = {"kind": "PodMetricsList", "apiVersion": f"{GROUP}/{VERSION}"}
            answer["items"] = [self._usage(pod) for pod in pods]
        self.send_response(200 if self.path.startswith(f"/apis/{GROUP}/") else 404)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())

    def _usage(self, pod: Object) -> Object:
        return {
            "metadata": {key: pod["metadata"][key] for key in ["name", "namespace"]},
            "timestamp": time.strftime("%FT%TZ", time.gmtime()),
            "window": "1s",
            "containers": [{"name": "game", "usage": {"cpu": self.cpu}}],
        }

    def log_message(self, format: str, *args: object) -> None:
        pass


def start_metrics() -> None:
    server, tls = (
        ThreadingHTTPServer((OUTSIDE, PORT), Metrics),
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
    )
    tls.load_cert_chain(SCRATCH / "tls.crt", SCRATCH / "tls.key")
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    spec: Object = {"type": "ExternalName", "externalName": OUTSIDE}
    api("namespaces/default/services", "POST", {"metadata": {"name": "metrics"}, "spec": spec})
    spec = {"group": GROUP, "version": VERSION, "groupPriorityMinimum": 100, "versionPriority": 100}
    spec |= {
        "service": {"namespace": "default", "name": "metrics", "port": PORT},
        "insecureSkipTLSVerify": True,
    }
    service = {"metadata": {"name": f"{VERSION}.{GROUP}"}, "spec": spec}
    api("/apis/apiregistration.k8s.io/v1/apiservices", "POST", service)
