// The match, as the room's pushes describe it.

const element = document.getElementById("board");

export class Board {
  #pieces = new Map();
  #coins = new Map();

  constructor(me) {
    this.me = me;
  }

  reset({ width, height, players, coins }) {
    for (const old of element.querySelectorAll(".piece, .coin")) old.remove();
    this.#pieces.clear();
    this.#coins.clear();
    element.style.setProperty("--columns", width);
    element.style.setProperty("--rows", height);
    coins.forEach((coin) => this.addCoin(coin));
    for (const [player, piece] of Object.entries(players)) this.step({ player, ...piece });
  }

  addCoin(cell) {
    this.#coins.set(`${cell.x},${cell.y}`, place(create("coin"), cell));
  }

  takeCoin({ x, y }) {
    this.#coins.get(`${x},${y}`)?.remove();
  }

  step({ player, x, y, score, away }) {
    let node = this.#pieces.get(player)?.node;
    if (!node) {
      node = create(player === this.me ? "piece me" : "piece");
      node.textContent = player[0].toUpperCase();
      node.style.setProperty("--colour", colour(player));
    }
    this.#pieces.set(player, { node: place(node, { x, y }), score, away });
    node.classList.toggle("away", away);
    this.#showScores();
  }

  remove(player) {
    this.#pieces.get(player)?.node.remove();
    this.#pieces.delete(player);
    this.#showScores();
  }

  /** The step that takes our piece towards a point of the screen. */
  directionTo(x, y) {
    const box = this.#pieces.get(this.me)?.node.getBoundingClientRect();
    if (!box) return undefined;
    const [dx, dy] = [x - box.x - box.width / 2, y - box.y - box.height / 2];
    if (Math.abs(dx) > Math.abs(dy)) return dx > 0 ? "right" : "left";
    return dy > 0 ? "down" : "up";
  }

  #showScores() {
    const ranked = [...this.#pieces].sort(([, a], [, b]) => b.score - a.score);
    const labels = ranked.map(([player, { score, away }]) => {
      const label = document.createElement("span");
      label.textContent = `${player === this.me ? "You" : player} ${score}${away ? " (away)" : ""}`;
      label.style.setProperty("--colour", colour(player));
      return label;
    });
    document.getElementById("scores").replaceChildren(...labels);
  }
}

function create(className) {
  return element.appendChild(Object.assign(document.createElement("div"), { className }));
}

function place(node, { x, y }) {
  node.style.setProperty("--x", x);
  node.style.setProperty("--y", y);
  return node;
}

function colour(player) {
  const hue = [...player].reduce((sum, letter) => ((sum + letter.codePointAt(0)) * 137) % 360, 0);
  return `hsl(${hue} 75% 70%)`;
}
