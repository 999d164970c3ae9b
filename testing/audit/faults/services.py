"""Calls, jobs, exports, imports and ticks that skip, all used while another episode is played."""

import collections
import http.client
import itertools
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.parse import urlsplit

from ..client import token, websocket
from ..cluster.launcher import wait_for
from . import episodes, stops
from .stage import SETTLE_S, Missed

ACCOUNTS, BUSY, CALLERS, IMPORTED_AT_ONCE = 2000, 24, 4, 200
CALLS_ASKED_AGAIN, ACCOUNTS_SHOWN = 200, 100
RETRY = (None, 429, 503)
Call = collections.namedtuple("Call", "id actor subject has_key replies ended")
Export = collections.namedtuple("Export", "began code lines")


class Services:
    def __init__(self, stage):
        self.stage, self.cluster = stage, stage.cluster
        self.group = f"s{len(stage.episodes)}"
        self.random = random.Random(stage.random.getrandbits(32))
        self.tls = websocket.trusting(self.cluster.credentials / "ca.pem")
        self.secret = token.secret_in(self.cluster.credentials)
        self.numbers, self.over = itertools.count(), threading.Event()
        self.calls, self.exports = [], []
        # When each job was ordered, and since when each account is known to exist.
        self.jobs, self.imported = {}, {}

    def judge(self, kind, what, held, evidence):
        self.stage.findings.checked["probes"] += 1
        if not held:
            self.stage.flag(kind, f"{what}: {str(evidence)[:600]}")

    def post(self, actor, name, body, key=None, subject="shop", patience_s=3):
        """One request at some door. Returns its status and body, or `(None, None)`."""
        url = urlsplit(self.random.choice(self.cluster.urls()))
        bearer = token.mint(self.secret, subject, ["account/*"], backend=subject == "shop")
        headers = {"Authorization": f"Bearer {bearer}", **({"Idempotency-Key": key} if key else {})}
        link = http.client.HTTPSConnection(url.netloc, timeout=patience_s, context=self.tls)
        try:
            link.request("POST", f"/v1/call/{actor}/{name}", json.dumps(body), headers)
            response = link.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, json.JSONDecodeError):
            return None, None
        finally:
            link.close()

    def insist(self, *request, **more):
        """Repeats a request as docs/calls.md says."""
        deadline = time.time() + 3 * SETTLE_S
        while (reply := self.post(*request, **more))[0] in RETRY and time.time() < deadline:
            time.sleep(0.1)
        return reply

    def call(self):
        """A call with a key is sent twice at once, and to two doors."""
        id, actor = f"{self.group}c{next(self.numbers)}", self.random.choice(self.busy)
        subject = self.random.choice(["shop", f"{self.group}p{self.random.randrange(40)}"])
        request, has_key = (actor, "credit", {"id": id}), self.random.random() < 0.8
        if has_key:
            with ThreadPoolExecutor(2) as pool:
                tries = [pool.submit(self.insist, *request, id, subject) for _ in range(2)]
            replies = [each.result() for each in tries]
        else:
            replies = [self.post(*request, None, subject)]
        self.calls.append(Call(id, actor, subject, has_key, replies, time.time()))

    def command(self, *arguments):
        """Repeats a command until it succeeds."""
        results = []

        def attempt():
            results.append(self.cluster.command(*arguments, timeout_s=SETTLE_S))
            return results[-1][0] == 0

        held = wait_for(attempt, 3 * SETTLE_S, every_s=0.5)
        self.judge("unanswered", f"decant {' '.join(map(str, arguments))}", held, results[-1])

    def bring_in(self, count=IMPORTED_AT_ONCE):
        actors = [f"account/{self.group}a{next(self.numbers)}" for _ in range(count)]
        file = self.cluster.folder / "import.jsonl"
        with open(file, "w") as lines:
            for actor in actors:
                state = {"credits": [], "origin": actor, "clock": None}
                print(json.dumps({"actor": actor, "version": 1, "state": state}), file=lines)

        def attempt():
            code, text = self.cluster.command("import", file, timeout_s=SETTLE_S)
            self.outcomes["import", code] += 1
            if code:
                self.stage.say(f"import: {code} {text[-200:]}")
            return code == 0

        # A second try may find the accounts of the first, so it is only judged by what is there.
        if attempt():
            self.imported.update(dict.fromkeys(actors, time.time()))
        return actors

    def job(self):
        name = f"{self.group}j{next(self.numbers)}"
        self.jobs[name] = time.time()
        self.command("job", "start", name, "account", "credit", json.dumps({"id": name}))

    def export(self):
        began = time.time()
        code, text = self.cluster.command("export", "--kind", "account", timeout_s=SETTLE_S)
        lines = [line for line in text.splitlines() if line.startswith("{") and line.endswith("}")]
        self.exports.append(Export(began, code, [json.loads(line) for line in lines]))
        self.outcomes["export", code] += 1
        return self.exports[-1]

    def keep_doing(self, deed, pause_s):
        while not self.over.wait(pause_s):
            deed()

    def check_exports(self, final):
        for began, code, lines in self.exports:
            counts = collections.Counter(line["actor"] for line in lines)
            twice = [actor for actor, count in counts.items() if count > 1]
            self.judge("duplicated", "actors that an export has twice", not twice, twice)
            states = {line["actor"]: line["state"] for line in lines if line["actor"] in final}
            odd = [
                actor
                for actor, state in states.items()
                if state["credits"] != final[actor]["credits"][: len(state["credits"])]
            ]
            self.judge("two_histories", "exported states that didn't last", not odd, odd)
            if code != 0:
                continue
            missing = [it for it, at in self.imported.items() if at < began and it not in states]
            self.judge("lost", "imported actors that an export lacks", not missing, missing)
            stale = [
                call
                for call in self.calls
                if call.ended < began and call.replies[0][0] == 200 and call.actor in states
                if len(states[call.actor]["credits"]) <= call.replies[0][1]
            ]
            self.judge("lost", "answered calls that a later export lacks", not stale, stale)

    def check_calls(self, final):
        for call in self.calls:
            places = [n for n, id in enumerate(final[call.actor]["credits"]) if id == call.id]
            self.judge("duplicated", "a call ran twice", len(places) <= 1, (call, places))
            for status, answer in call.replies:
                if status == 200:
                    self.judge("lost", "an answered call", places == [answer], (call, places))
                else:
                    may_have_run = status in (None, 503, 504)
                    self.judge("unanswered", "a call with a key", not call.has_key, call)
                    self.judge("invented", "a refused call ran", may_have_run or not places, call)
        keyed = [call for call in self.calls if call.has_key]
        for call in self.random.sample(keyed, min(len(keyed), CALLS_ASKED_AGAIN)):
            again = self.insist(call.actor, "credit", {"id": call.id}, call.id, call.subject)
            self.judge("duplicated", "a late repeat", again == call.replies[0], (call, again))

    def check_accounts(self, final):
        wrong = [it for it in self.imported if final.get(it, {}).get("origin") != it]
        self.judge("lost", "imported states", not wrong, wrong)
        for name, ordered in self.jobs.items():
            counts = {actor: state["credits"].count(name) for actor, state in final.items()}
            twice = [actor for actor, count in counts.items() if count > 1]
            missed = [it for it, at in self.imported.items() if at < ordered and not counts.get(it)]
            self.judge("duplicated", f"the job {name}", not twice, twice)
            self.judge("lost", f"the job {name} missed {len(missed)}", not missed, missed)
        for actor in {*self.busy, *self.random.sample(list(final), ACCOUNTS_SHOWN)}:
            shown = self.insist(actor, "show", {})
            self.judge("wrong_state", "an export", shown == (200, final[actor]), (actor, shown))
        for actor in self.busy:
            clock = final[actor]["clock"]
            is_exact = clock["firings"] and not clock["ahead"] and not clock["behind"]
            self.judge("timer", f"the skipping tick of {actor}", is_exact, clock)
            self.outcomes["periods skipped"] += clock["periods"] - clock["firings"]

    def check_scope(self, secret):
        for node, address in self.cluster.addresses.items():
            call = partial(self.cluster.admin.call, address, timeout_s=10, token=secret)
            got = [call("/v1/status")[0], call(f"/v1/nodes/{node}/drain", {})[0]]
            self.judge("access", f"a token for support at {node}", got == [200, 403], got)

    def play(self, episode):
        self.outcomes, secret = collections.Counter(), os.urandom(32).hex()
        (self.cluster.credentials / f"{self.group}.support.token").write_text(secret)
        self.busy = self.bring_in(ACCOUNTS)[:BUSY]
        if not self.imported:
            raise Missed("the accounts were not imported")
        for actor in self.busy:
            self.insist(actor, "start", {}, f"start {actor}")
        deeds = [(self.call, 0.02)] * CALLERS
        deeds += [(self.job, 0.5), (self.export, 0.5), (self.bring_in, 1)]
        with ThreadPoolExecutor(len(deeds)) as pool:
            work = [pool.submit(self.keep_doing, *deed) for deed in deeds]
            try:
                self.stage.sleep(1, 3)
                episode(self.stage)
                self.stage.mend()
                self.stage.sleep(2)
            finally:
                self.over.set()
        for each in work:
            each.result()
        for actor in self.busy:
            self.insist(actor, "stop", {}, f"stop {actor}")
        last = self.export()
        if last.code != 0:
            return self.judge("unanswered", "an export of a whole cluster", False, last.code)
        mine = (line for line in last.lines if line["actor"].startswith(f"account/{self.group}a"))
        final = {line["actor"]: line["state"] for line in mine}
        self.check_accounts(final)
        self.check_exports(final)
        self.check_calls(final)
        self.check_scope(secret)
        self.outcomes.update(calls=len(self.calls), jobs=len(self.jobs))
        self.stage.findings.checked.update(calls=len(self.calls), jobs=len(self.jobs))
        self.stage.say(str(dict(self.outcomes)))


def during(stage, episode):
    Services(stage).play(episode)


FAULTS = {**episodes.CATALOGUE, **stops.CATALOGUE}
NAMES = ("drain", "kill:empty", "kill:old", "pause", "cut:both_ways", "death_in_drain")
NAMES += ("death_in_outage", "restart_all", "storm", "stop:in_order")
CATALOGUE = {f"services:{name}": partial(during, episode=FAULTS[name]) for name in NAMES}
