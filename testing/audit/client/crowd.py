"""The whole load: one process for each group."""

import multiprocessing
import time

from . import load


class Load:
    def __init__(self, plans):
        context = multiprocessing.get_context("spawn")
        self.plans = plans
        self.stop = context.Event()
        self.started = [context.Event() for _ in plans]
        self.steady_at = [context.Value("d", lock=False) for _ in plans]
        self.workers = [
            context.Process(target=load.drive, args=(plan, started, self.stop, steady_at), daemon=True)
            for plan, started, steady_at in zip(plans, self.started, self.steady_at)
        ]

    def start(self):
        for worker in self.workers:
            worker.start()
        for worker, started in zip(self.workers, self.started):
            while not started.wait(0.2):
                if not worker.is_alive():
                    raise RuntimeError("the load could not start")

    def is_steady(self):
        """Whether its processes keep up with their own work. That says nothing of what the cluster has answered."""
        return all(time.time() - it.value < load.STALL_S for it in self.steady_at)

    def finish(self):
        """Stops sending, waits for what is owed, and returns the paths of the records."""
        self.stop.set()
        for worker in self.workers:
            worker.join()
        if any(worker.exitcode for worker in self.workers):
            raise RuntimeError("a process of the load failed")
        return [plan.record for plan in self.plans]
