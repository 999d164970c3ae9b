"""The admin API of docs/admin-api.md."""

import http.client
import json
from pathlib import Path

from ..client.websocket import trusting
from .machine import ADMIN_PORT


class Admin:
    def __init__(self, credentials):
        self.tls = trusting(Path(credentials) / "ca.pem")
        self.token = (Path(credentials) / "admin.token").read_text().strip()

    def call(self, address, path, body=None, timeout_s=1.0, token=None):
        """A POST if there is a body. Returns the status and the answer, or `(None, None)` if there was none."""
        connection = http.client.HTTPSConnection(address, ADMIN_PORT, timeout=timeout_s, context=self.tls)
        headers = {"Authorization": f"Bearer {self.token if token is None else token}"}
        try:
            if body is None:
                connection.request("GET", path, headers=headers)
            else:
                connection.request("POST", path, json.dumps(body), {**headers, "Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, json.loads(response.read()) if path.startswith("/v1/") else None
        except (OSError, http.client.HTTPException, json.JSONDecodeError):
            return None, None
        finally:
            connection.close()

    def get(self, address, path):
        status, answer = self.call(address, path)
        return answer if status == 200 else None
