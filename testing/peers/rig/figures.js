// Turns the players' records into figures, by the same rules for every system.

export const sum = (values) => values.reduce((total, value) => total + value, 0);

/** Adds up records of counts, key by key. */
export function added(records) {
  return Object.fromEntries(Object.keys(records[0]).map((key) => [key, sum(records.map((record) => record[key]))]));
}

export function quantile(values, share) {
  const sorted = Float64Array.from(values).sort();
  return sorted[Math.max(0, Math.ceil(share * sorted.length) - 1)];
}

/** A player's answers must be 1, 2, 3 and so on. Counts the ways in which they are not. */
export function errors(players) {
  const found = { lost: 0, repeated: 0, reordered: 0, unanswered: 0 };
  for (const { messages } of players) {
    const answers = messages.map(({ count }, index) => ({ count, seq: index + 1 })).filter(({ count }) => count >= 0);
    found.unanswered += messages.length - answers.length;
    const counts = new Set(answers.map(({ count }) => count));
    const eachRanOnce = messages.every((_, index) => counts.has(index + 1));
    let surplus = 0;
    for (const { count, seq } of answers) {
      const change = count - seq - surplus;
      surplus += change;
      if (eachRanOnce) found.reordered += Number(count !== seq);
      else found[change < 0 ? "lost" : "repeated"] += Math.abs(change);
    }
  }
  return found;
}

/** What some of the players saw between two times. A delay counts if any part of it lies between them. */
export function sample(players, { from, to }) {
  const found = { delays: [], lags: [], probesWorst: [], answers_per_s: 0, reconnects: 0 };
  for (const { messages, connections, role } of players) {
    let worst = 0;
    for (const { due, sent, answered = Infinity } of messages) {
      if (due >= to || answered <= from) continue;
      worst = Math.max(worst, answered - due);
      found.delays.push(answered - due);
      found.lags.push(sent - due);
      if (answered <= to) found.answers_per_s += 1000 / (to - from);
    }
    if (role === "probe") found.probesWorst.push(worst);
    if (connections.some((time) => from <= time && time < to)) found.reconnects++;
  }
  return found;
}

/** The figures of all players, from the samples of one span of time. */
export function felt(samples) {
  const all = (key) => samples.flatMap((found) => found[key]);
  const delays = all("delays");
  return {
    answers_per_s: sum(all("answers_per_s")),
    p50_ms: quantile(delays, 0.5),
    p99_ms: quantile(delays, 0.99),
    worst_ms: quantile(delays, 1),
    main_ms: quantile(all("probesWorst"), 0.99),
    reconnects: sum(all("reconnects")),
    lag_ms: quantile(all("lags"), 1),
  };
}

/** The worst delay among the messages that were due in each quarter of a second. */
export function timeline(players, { from, to }) {
  const worst = new Array(Math.floor((to - from) / 250)).fill(0);
  for (const { due, answered = Infinity } of players.flatMap((player) => player.messages)) {
    const slot = Math.floor((due - from) / 250);
    if (slot in worst) worst[slot] = Math.max(worst[slot], Math.round(answered - due));
  }
  return worst;
}
