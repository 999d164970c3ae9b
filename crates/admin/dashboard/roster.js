// One entry for each node's name, from what the directory says of it and what it says itself.
//
// A node that has left is kept for a while. Otherwise a crash would leave no trace, and every tile
// after it would slide away under the pointer.

const KEPT_MS = 10 * 60 * 1000;
const byName = new Map();

/** Takes in a fleet that was asked for at `now`, and returns all entries in the order of their names. */
export function updateRoster(fleet, now) {
  const { members, doors } = fleet.cluster;
  const runs = new Map();
  members.forEach((member, index) => {
    const { name } = member.identity;
    // A node that has restarted is there twice, until its last run is recovered.
    if (member.standing !== "dead" || !runs.has(name)) runs.set(name, { ...member, name, status: fleet.nodes[index].status });
  });

  for (const run of runs.values()) {
    const before = byName.get(run.name);
    const problems = fleet.problems.filter((problem) => problem.nodes.includes(run.name));
    byName.set(run.name, {
      ...run,
      seenAt: now,
      standing: standingOf(run, problems),
      drain: run.status ? run.status.drain : silentDrain(run, before),
      turnRate: turnRate(run, before, now),
      problems: problems.map(({ text }) => text),
      // What ails most of the cluster, such as the directory, marks no node out.
      troubled: problems.some(({ nodes }) => nodes.length === 1 || nodes.length <= runs.size / 2),
      doors: doors.filter((door) => door.owner === run.name).map(({ url }) => url),
    });
  }
  for (const [name, { identity, seenAt, drain }] of byName) {
    if (now - seenAt > KEPT_MS) byName.delete(name);
    else if (!runs.has(name)) byName.set(name, { name, identity, seenAt, standing: "gone", drain: ended(drain), problems: [] });
  }
  return [...byName.values()].sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
}

function standingOf({ standing, status }, problems) {
  // The directory hears of the end of a drain before its node is safe to switch off.
  if (status?.drain) return status.drain.safe ? "drained" : "draining";
  return standing === "dead" && problems.length === 0 ? "gone" : standing;
}

const ended = (drain) => (drain?.safe ? { ...drain, off: true } : null);

function silentDrain({ standing }, before) {
  if (standing === "drained") return ended(before?.drain?.safe ? before.drain : { safe: true });
  return standing === "dead" ? ended(before?.drain) : null;
}

function turnRate({ identity, status }, before, now) {
  if (!status || !before?.status || before.identity.id !== identity.id) return null;
  return (status.counters.turns - before.status.counters.turns) / ((now - before.seenAt) / 1000);
}
