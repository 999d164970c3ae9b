"""usage: python3 -m testing.kubernetes [front] [balancer]   (as root; `make kubernetes` prepares it)"""

import os
import shutil
import subprocess
import sys
import threading

from . import stories
from .container import IMAGES
from .control_plane import start_control_plane
from .kubelet import Kubelet
from .machines import LOGS, ROOT, SCRATCH, build_network, say, shell

STORIES = {"front": stories.front, "balancer": stories.balancer}
RELEASE = ROOT / "target/release"


def _build_images() -> None:
    for image in ["game:1", "game:2", "game:broken"]:
        shell(f"install -D -s -t {IMAGES / image} {RELEASE}/decant")
    shell(f"""cd {IMAGES}; install -s {RELEASE}/examples/counter game:1/game
        cp game:1/game game:2; echo another build >> game:2/game
        cp /bin/false game:broken/game
        install -D -t etcd:3.7 {shutil.which("etcd")}""")
    previous = stories.PREVIOUS or RELEASE
    shell(f"""cd {IMAGES}; install -D -s -t game:0 {previous}/decant
        install -s {previous}/examples/counter game:0/game""")


def _crash(failure: threading.ExceptHookArgs) -> None:
    threading.__excepthook__(failure)
    os._exit(1)


def main() -> None:
    chosen = [STORIES[name] for name in sys.argv[1:] or STORIES]
    if os.getpid() != 1:
        # So nothing reaches this machine's network, and no process, mount or device outlasts the run.
        apart = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child"]
        os.execvp(apart[0], [*apart, sys.executable, "-m", "testing.kubernetes", *sys.argv[1:]])
    threading.excepthook = _crash
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "run", "/run"], check=True)
    SCRATCH.mkdir()
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir()
    os.environ.update(HOME=str(SCRATCH), NO_PROXY="*", PATH=f"{RELEASE}:{os.environ['PATH']}")
    say(f"the logs are in {LOGS}; {shell('etcd --version').splitlines()[0]}")
    _build_images()
    build_network()
    start_control_plane()
    kubelet = Kubelet()
    for story in chosen:
        story(kubelet)
    say("PASSED")


main()
