// Putting a large delivery together from its pieces.

import { concat, decodeFrames } from "../binary.js";
import type { DoorFrame } from "../frames.js";
import { SIGN_OF_LIFE_MS } from "./sign-of-life.js";

/** The pieces that have come on one connection. */
export class Download {
  readonly pieces: Uint8Array[] = [];
  #pingAt: number;

  constructor(now: number) {
    this.#pingAt = now + SIGN_OF_LIFE_MS;
  }

  /** Whether to ping now. */
  takePing(now: number): boolean {
    if (now < this.#pingAt) return false;
    this.#pingAt = now + SIGN_OF_LIFE_MS;
    return true;
  }

  /** The delivery or the view, if the pieces make one. */
  finish(): DoorFrame | undefined {
    try {
      const [frame, more] = decodeFrames(concat(this.pieces));
      if (!frame || more) return undefined;
      return frame.type === "view" || ("seq" in frame && "ack" in frame) ? frame : undefined;
    } catch {
      return undefined;
    }
  }
}
