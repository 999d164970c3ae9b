"""A stand-in for a container runtime. An image is a folder of programs beside this machine's /usr."""

import base64
import os
import re
import shlex
import subprocess
from pathlib import Path

from .control_plane import Object, api
from .machines import SCRATCH, shell, start

IMAGES = SCRATCH / "images"
HOSTS = SCRATCH / "hosts"

# As in a real container, the root and the kernel's settings are read-only.
ENTER = """
mkdir -p usr etc proc sys dev; touch etc/hosts; cp -Pn /bin /sbin /lib /lib64 . 2>/dev/null || true
mount --bind -o ro . .; cd "$PWD"
mount --bind -o ro /usr usr; mount --bind -o ro {image} usr/local/bin; mount --bind {hosts} etc/hosts
mount -t proc proc proc; mount --bind -o ro proc/sys proc/sys; mount --bind -o ro /sys sys
mount --bind /dev dev; mount -t tmpfs -o size=64m shm dev/shm
"""


class Container:
    """The one container of a pod, which may be started many times."""

    def __init__(self, pod: Object, network: str, address: str) -> None:
        self.pod, self.network, self.address = pod, network, address
        self.spec: Object = pod["spec"]["containers"][0]
        self.folder: Path = SCRATCH / "pods" / pod["metadata"]["uid"]
        self.group = pod["spec"]["securityContext"]["fsGroup"]

    def start(self) -> subprocess.Popen[bytes]:
        root, env = self.folder / "root", self._environment()
        script = f"cd {root}" + ENTER.format(image=IMAGES / self.spec["image"], hosts=HOSTS)
        for mount in self.spec["volumeMounts"]:
            target = root / mount["mountPath"].lstrip("/")
            target.mkdir(parents=True, exist_ok=True)
            script += f"mount --bind {self._volume(mount['name'])} {target}\n"
        command = [_expand(word, env) for word in self.spec["command"]]
        script += shlex.join(["exec", "chroot", ".", *self._privileges(), *command])
        name = "{namespace}-{name}".format(**self.pod["metadata"])
        return start(name, ["unshare", "--mount", "sh", "-ec", script], self.network, env)

    def _privileges(self) -> list[str]:
        context = self.spec["securityContext"]
        added = "".join(f",+{it.lower()}" for it in context["capabilities"].get("add", []))
        user = [f"--reuid={context['runAsUser']}", f"--groups={self.group}"]
        return [
            "setpriv",
            "--no-new-privs",
            "--inh-caps=-all",
            f"--bounding-set=-all{added}",
            *user,
        ]

    def _environment(self) -> dict[str, str]:
        metadata = self.pod["metadata"]
        zone = "topology.kubernetes.io/zone"
        fields = {
            "metadata.name": metadata["name"],
            f"metadata.labels['{zone}']": metadata["labels"].get(zone, ""),
            "spec.nodeName": self.pod["spec"]["nodeName"],
            "status.podIP": self.address,
        }
        env = {"PATH": "/usr/local/bin:/usr/sbin:/usr/bin"}
        for it in self.spec["env"]:
            field = it.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
            env[it["name"]] = fields[field] if field else _expand(it["value"], env)
        return env

    def _volume(self, name: str) -> Path:
        volume = next(it for it in self.pod["spec"]["volumes"] if it["name"] == name)
        space, folder = f"namespaces/{self.pod['metadata']['namespace']}", self.folder / name
        if claim := volume.get("persistentVolumeClaim"):
            bound = api(f"{space}/persistentvolumeclaims/{claim['claimName']}")["spec"][
                "volumeName"
            ]
            folder = Path(api(f"persistentvolumes/{bound}")["spec"]["hostPath"]["path"])
        folder.mkdir(exist_ok=True)
        shell(f"chgrp {self.group} {folder}; chmod g+rwxs {folder}")
        files: dict[str, bytes] = {}
        if source := volume.get("secret"):
            data = api(f"{space}/secrets/{source['secretName']}")["data"]
            keys = [it["key"] for it in source.get("items", [])] or data
            files = {key: base64.b64decode(data[key]) for key in keys}
        elif source := volume.get("configMap"):
            data = api(f"{space}/configmaps/{source['name']}")["data"]
            files = {key: text.encode() for key, text in data.items()}
        for key, content in files.items():
            (folder / key).write_bytes(content)
            os.chmod(folder / key, source["defaultMode"])
        return folder


def _expand(text: str, env: dict[str, str]) -> str:
    return re.sub(r"\$\((\w+)\)", lambda found: env.get(found[1], found[0]), text)
