// Draws the room's view.

import type { Changes } from "decant-client";
import type { Cell, Direction, Piece, Scene } from "./arcade.js";

const element = document.getElementById("board")!;

export class Board {
  readonly #pieces = new Map<string, HTMLElement>();
  readonly #coins = new Map<string, HTMLElement>();

  constructor(readonly me: string) {}

  show({ width, height, players, coins }: Scene, changes: Changes): void {
    if (changes.isFirst) {
      for (const nodes of [this.#pieces, this.#coins]) nodes.forEach((_, key) => drop(nodes, key));
      element.style.setProperty("--columns", `${width}`);
      element.style.setProperty("--rows", `${height}`);
    }
    for (const { x, y } of changes.removed(coins)) drop(this.#coins, `${x},${y}`);
    for (const cell of changes.added(coins)) {
      this.#coins.set(`${cell.x},${cell.y}`, place(create("coin"), cell));
    }
    for (const player of changes.removed(players)) drop(this.#pieces, player);
    for (const player of changes.added(players)) this.#addPiece(player);
    for (const player of [...changes.added(players), ...changes.updated(players)]) {
      const piece = players.get(player)!;
      place(this.#pieces.get(player)!, piece).classList.toggle("away", piece.away);
    }
    if (changes.has(players)) this.#showScores(players);
  }

  /** The step that takes our piece towards a point of the screen. */
  directionTo(x: number, y: number): Direction | undefined {
    const box = this.#pieces.get(this.me)?.getBoundingClientRect();
    if (!box) return undefined;
    const [dx, dy] = [x - box.x - box.width / 2, y - box.y - box.height / 2];
    if (Math.abs(dx) > Math.abs(dy)) return dx > 0 ? "right" : "left";
    return dy > 0 ? "down" : "up";
  }

  #addPiece(player: string): void {
    const node = create(player === this.me ? "piece me" : "piece");
    node.textContent = player[0].toUpperCase();
    node.style.setProperty("--colour", colour(player));
    this.#pieces.set(player, node);
  }

  #showScores(players: Map<string, Piece>): void {
    const ranked = [...players].sort(([, a], [, b]) => Number(b.score - a.score));
    const labels = ranked.map(([player, { score, away }]) => {
      const label = document.createElement("span");
      label.textContent = `${player === this.me ? "You" : player} ${score}${away ? " (away)" : ""}`;
      label.style.setProperty("--colour", colour(player));
      return label;
    });
    document.getElementById("scores")!.replaceChildren(...labels);
  }
}

function create(className: string): HTMLElement {
  return element.appendChild(Object.assign(document.createElement("div"), { className }));
}

function drop(nodes: Map<string, HTMLElement>, key: string): void {
  nodes.get(key)!.remove();
  nodes.delete(key);
}

function place(node: HTMLElement, { x, y }: Cell): HTMLElement {
  node.style.setProperty("--x", `${x}`);
  node.style.setProperty("--y", `${y}`);
  return node;
}

function colour(player: string): string {
  const hue = [...player].reduce((sum, letter) => ((sum + letter.codePointAt(0)!) * 137) % 360, 0);
  return `hsl(${hue} 75% 70%)`;
}
