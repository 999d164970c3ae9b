// Turns the players' records into figures, by the same rules for every system.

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

/** What the players felt between two times. A delay counts if any part of it lies between them. */
export function felt(players, { from, to }) {
  const inside = ({ due, answered = Infinity }) => due < to && answered > from;
  const delays = (player) => player.messages.filter(inside).map(({ due, answered = Infinity }) => answered - due);
  const all = players.flatMap(delays);
  const probesWorst = players.filter((player) => player.probe).map((player) => Math.max(...delays(player)));
  const lags = players.flatMap((player) => player.messages.filter(inside).map(({ due, sent }) => sent - due));
  return {
    messages: all.length,
    p50_ms: quantile(all, 0.5),
    p99_ms: quantile(all, 0.99),
    worst_ms: quantile(all, 1),
    main_ms: quantile(probesWorst, 0.99),
    reconnects: players.filter((player) => player.connections.some((time) => from <= time && time < to)).length,
    generator_lag_ms: quantile(lags, 1),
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
